# A genesis ledger without any copy never resumes, and stalls a peer's recovery

**Status:** open

**Found by** a tester on real processes. Of 6 nodes, the 4 participants of ledger 0 lost their disks without a backup, and the others restored backups under cross-ledger load.

**How it shows.** `declare-base 0` always answers that no majority "has validated the same last update", and the chain keeps redrawing the stalled ledger's members. A peer with an unproven payment to that ledger stays frozen, and `chain status` says that it awaits those members. `declare-lost --ledger PEER --without MEMBERS --force` resumed the peer, and lost nothing more.

**Cause.** A member selects a base from the last state that it holds, and the chain has only the hash of the genesis. So the members have no state from which to select or to answer a peer. The peer waits for their answers since the fix of [lowered-base-diverges-channel](lowered-base-diverges-channel.md).

**Not fixed.** These options were considered, and none was built.

| Option | Why not |
| --- | --- |
| A member without a state answers that it has processed nothing | It cannot know that no copy exists. While one is being fetched or salvaged, that answer diverges the channel |
| The peer stops waiting after a timeout | The same |
| `declare-base` falls back to the empty ledger | It voids the genesis balances, which the vault backs, and needs a rule for that money and for the peers' channels. It is the real fix, and changes the chain's rules |

**Test.** `OfferedUpdatesTest.selectionEndsBesideAPeerLedgerWithoutAnyCopy`, marked as expected to fail.

## Seeds 71000157 and 73000931

Both failed `FreezesEnd` in the same way. Four of ledger 1's five members lose their disks, and its declaration could lose commits, so the simulated administrator leaves it frozen.
A peer in a recovery holds an unproven update with messages to or from ledger 1, and awaits those four members. Here ledger 1 has a copy, and forcing its declaration ends both waits.

The administrator had stopped one step before the end of the runbook, which is to repeat the peer's declaration with `--without`. It now takes that step, only for a node that is awaited for nothing but inbound heads that it has lost, one of them of a ledger that stays frozen.
The first version gave up such a member whatever it was awaited for, and so passed a run in which an honest holder's offers never arrive: `RandomSeedsTest.runbookDoesNotHideAnHonestHoldersMissingOffer`.
No deadline or invariant changed, and both seeds pass: `RandomSeedsTest.runbookEndsARecoveryBesideAPeerLedgerThatStaysFrozen`. The product is unchanged.

| A rule that would end that wait by itself | Why not |
| --- | --- |
| No wait if the surviving members cover every commit, as in both seeds | Of 5 members, one survivor may have missed a commit, and the other may hide it. An abandoned update then becomes the base, and [the channel diverges](lowered-base-diverges-channel.md). The wait costs only time |
| No wait if a majority is intact | Such a recovery starts because the witnesses cannot be read, so a lock may be hidden there too |
