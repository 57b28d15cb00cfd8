# For a name with an underscore, Java sends the IP address as `Host`

**Status:** fixed for a name's first address, and open for the others.

**Found by** a developer, as the remainder of [a fix](second-address-loses-host-header.md).

**How it shows.** Without TLS, in a JVM without `-Dsun.net.http.allowRestrictedHeaders=true`, a name-based proxy does not recognize the request.

**Cause.** The JDK's `HttpClient` accepts no such name, so the SDK connects to its address, and the JDK forbids setting `Host`.

**Partial fix.** `HttpURLConnection` accepts such a name, and connects to its first address. The SDK now leaves that case to it. The rest needs an HTTP client other than the JDK's, and the SDK has no such dependency.

**Failed attempt.** An absolute request target keeps the name. nginx answers 400 to one with an underscore, so even a proxy that ignores the name refused the program.

**Tests.** `JdkTransportTest.firstAddressGetsAHostNameWithAnUnderscore` passes. `reachesTheSecondAddressOfAHostWithAnUnderscore` requires that the request arrives. Its check of `Host` is expected to fail.
