# An intact channel was reported as diverged

**Status:** fixed.

**Found by** an independent tester of [the channel comparison](debit-before-divergence-notice.md), which had introduced it.

**How it showed.** After a freeze that lost nothing, a node restarted while cut off from the other ledger's members, or from its own during a chain outage. It logged `channel_diverged`, and `operator status` named the channel until the node had caught up. No money was lost.

**Cause.** A head below the acknowledged sequence mismatches, as a diverged one does. Requests that a partition had delayed were answered together, and reached the limit of 10 mismatches. A replica also took its state for recent by the chain's height, which does not advance in an outage.

**Fix.** An answer repeats the request's sequence, and a mismatch counts only if that is still the replica's inbound sequence. A replica reports or counts a mismatch only while it receives new certificates and holds every proven update.

**Cost.** The answer has one more field; no release has sent that message. A stalled or lagging replica reports a diverged channel later. It defers debits meanwhile, as before.

**Test.** `DivergedChannelTest`: `mismatchesOfOutdatedRequestsCloseNoChannel` and `laggingReplicaReportsNoDivergenceDuringAChainOutage`.
On real processes, the tester's script logged `channel_diverged` once without the fix, and never with it.
