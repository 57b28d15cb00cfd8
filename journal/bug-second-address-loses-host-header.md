# With a dead first address, Java sends the IP address as `Host`

**Status:** open for programs that use the Java SDK in a JVM with default options. The command line is fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** The chain's host name had a dead first address, and a reverse proxy with a virtual host at the second. `wallet balance` timed out on the proxy's 404.

**Cause.** The JDK's client cannot be given an address, so `HostRouter` [puts it into the URI](bug-first-dns-address-only.md), from which that client takes `Host`.

**Fix.** `HostRouter` sets the header to the name. The JDK permits that only with `-Djdk.httpclient.allowRestrictedHeaders=host`, which the launcher now passes. The tester's script passes.

**Why the rest stays.** The JDK reads that property once for the whole JVM, so a library would set it too late in some programs, and remove a check from all their other HTTP clients. A resolver provider is JVM-wide too.
Naming the address as a proxy keeps the header only without TLS. The chain of 0.3.0 accepts the absolute request target that this sends, but it was not built, since TLS would keep the bug. Another HTTP client would fix it, and there was no time to test one.

**Tests.** `JdkTransportTest.secondAddressGetsTheHostNameIfTheJvmAllowsTheHeader` failed before the fix. `secondAddressGetsTheHostNameInADefaultJvm` is marked as expected to fail.

**Cost.** None.
