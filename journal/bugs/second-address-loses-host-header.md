# With a dead first address, Java sends the IP address as `Host`

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** The chain's host name had a dead first address, and a reverse proxy with a virtual host at the second. `wallet balance` timed out on the proxy's 404.

**Cause.** The JDK's client cannot be given an address, so `HostRouter` [put it into the URI](first-dns-address-only.md), from which that client takes `Host`.

**Fix.** An exchange with a chosen address uses `HttpURLConnection` on a virtual thread, and its URL keeps the name. [A name with an underscore](underscore-name-loses-host-header.md) remains.
With TLS, `AddressConnector` is the socket factory, and connects to the address. Without TLS, the address is named as a proxy, so the request has an absolute target.
If the JVM has `-Dsun.net.http.allowRestrictedHeaders=true`, as the launcher's does, a plain request keeps its usual target and sets the header.

**Failed attempts.**

- Setting the header in the JDK's client fixed only the command line. It needs a property that holds for the whole JVM.
- The first version passed the resolver's address as the proxy. The JDK resolved its name again, and connected to the dead one. Only the tester's script showed that.
- The second sent no TLS server name for a host without a dot, and an absolute target with an underscore, which nginx refuses. Another tester found both.

**Tests.** `JdkTransportTest`: the servers of its address tests require the name as `Host`, with and without TLS, in a default JVM. The plain case was an expected failure before the fix.
`everyAddressGetsTheHostNameIfTheJvmAllowsTheHeader` checks the launcher's option.

**Cost.** Without TLS and that option, a proxy must accept an absolute target, as HTTP/1.1 requires. The chain and the nodes do. Such exchanges take only the TLS settings, the [authenticator and the cookies](second-address-drops-credentials.md) of a caller's own `HttpClient`.
