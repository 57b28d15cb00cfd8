# One dead address of a host name cut off nodes and clients

**Status:** fixed

**Found by** an independent tester of field faults.

**How it showed.** With a refusing address before the chain's working one, a node never reached the chain, and `wallet balance` timed out.

**Cause.** Both the servers and the JDK's HTTP client connect only to a name's first address.

**Fix.** If a name has several, `HostAddresses` picks the first that accepts a connection. The JDK's client cannot be given an address, so `HostRouter` puts it into the URI, and binds the TLS engine to the name. It does so only while the first address is dead, and never through a proxy.

**Test.** `ServerProcessTest.connectsToTheSecondAddressOfAHostName` failed before the fix. `JdkTransportTest` covers the client, and that a certificate for the address is refused. The tester's script passes.

**Cost.** A name with several addresses costs one more connection per choice, and 1 s for each silent address. A later address can lose the name in `Host`: [bug-second-address-loses-host-header.md](second-address-loses-host-header.md).
