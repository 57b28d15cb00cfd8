# One address could keep new peers from connecting

**Status:** fixed

**How it showed.** A review of the server noted it, and a test showed it: 600 idle connections from one address to the peer port closed another address's connection before its handshake. Established links were unaffected.

**Cause.** At 512 connections without a hello the node closed the oldest, whoever had opened it. Only the processor time of handshakes was shared by address.

**Fix.** The node closes the oldest connection of the address that has the most. A peer that shares its address with the flood, or a flood from 512 addresses, still loses connections.

**Cost.** At the limit, each accept counts the 512 connections.

**Test.** `PeerTransportTest.connectionsFromOneAddressEvictNoOtherAddressesHandshake` failed before the fix.
