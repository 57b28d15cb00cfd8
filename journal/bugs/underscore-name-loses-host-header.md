# For a name with an underscore, Java sends the IP address as `Host`

**Status:** open.

**Found by** a developer, as the remainder of [a fix](second-address-loses-host-header.md).

**How it shows.** Without TLS, in a JVM without `-Dsun.net.http.allowRestrictedHeaders=true`, a name-based proxy does not recognize the request.

**Cause.** The JDK's `HttpClient` accepts no such name, so the SDK connects to its address, and the JDK forbids setting `Host`.

**Failed attempt.** An absolute request target keeps the name. nginx answers 400 to one with an underscore, so even a proxy that ignores the name refused the program.

**Test.** `JdkTransportTest.reachesAHostWithAnUnderscore` requires that the request arrives. Its check of `Host` is expected to fail.
