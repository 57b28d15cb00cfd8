# Java sent no credentials or cookies to a name's later address

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** A caller's `HttpClient` had an authenticator and cookies for a gateway before the chain. With a dead first address, `listLedgers` timed out on 401 or 403; with a live one it succeeded.

**Cause.** Such an exchange [uses `HttpURLConnection`](second-address-loses-host-header.md), which took only the TLS settings of that client.

**Fix.** It also takes the authenticator and the cookie handler.

**Test.** `JdkTransportTest.secondAddressGetsTheCredentialsAndCookiesOfTheClient`, which failed before.

**Cost.** None. For a plain request that sets its own `Host` header, the authenticator is asked for the address and not the name.
