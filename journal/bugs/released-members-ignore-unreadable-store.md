# Members of 0.3.0 did not wait for an upgraded node's replaced store

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** Three members of 0.3.0 restored old backups on empty disks, and one bit of the upgraded operator's `CURRENT` was inverted. The ledger resumed with a balance of 0 instead of 50,000.

**Cause.** A recovering member of 0.3.0 ignores the head and the certified height of a peer that has lost its state too. So it also did not wait for a readable store.

**Fix.** The transport knows such a peer by its missing ALPN protocol. While that member lacks the node's head, or the head is unknown, the node's heartbeats to it claim an intact state and the greatest possible height.
The member can never reach that head, so it never counts the node as an intact copy.

**Failed attempts.** That alone passed the tester's script, but lost the payments without a durable certificate in three other runs. After the repair's restart, the node's first heartbeat left before it had heard the member, and ended the wait.
A connection to 0.3.0 now discards a heartbeat with `hasLostState` and no `echo`.

**Cost.** Such a member now waits as an upgraded one does, but logs no `recovery_waiting`.

**Limit.** No message makes 0.3.0 wait for an operator that has not answered yet, or for a node outside the epoch. That is [the bug of that release](restore-voids-payments.md), so upgrade a node before it starts on a restored or empty store.

**Test.** `QuarantinedStoreRecoveryTest.heartbeatsDelayTheReportOfALegacyMember`, and `peerWithoutExtensionsIsLegacy` and `lostStateReachesALegacyPeerOnlyInAnAnswer` of `PeerTransportTest`. They check the messages, because the simulator has no node of 0.3.0.
