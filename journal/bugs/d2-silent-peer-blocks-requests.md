# After a declaration, one unrelated dead ledger blocked requests, grants and cancellations for good

**Status:** fixed in format 5.

**Found by** the simulator's seeds 41007164, 41019888 and 41013320, and a tester's script `d2-silent-peer-blocks-requests`.

**How it showed.** A ledger resumed after a declaration that lost nothing, while another ledger was down. 80 blocks later it still rejected each payment of a request with `ledger_full`.
Another tester got that final answer for grants without a payee.

**Cause.** Every declaration held every channel as if it had voided payments, and only the peer's cursor ended that.

**Fix.** A [waived peer](../../docs/ledger.md#what-awaits-a-repair) blocks only its own channel. The chain waives every peer if members with intact reports hold every commit, and a proven loss revokes that.
After a declaration that may have lost commits, the administrator waives a peer with `chain waive-repair`.

**Rejected without a build.**

| Option | Reason |
| --- | --- |
| Await only the channels that the base has used | A void update can be a channel's first use, as in [completed-request-refunded](completed-request-refunded.md) |
| A timeout after every declaration | A peer that is merely slow would turn a completed payment into an expiry or a second payment, with honest nodes and no warning |
| Release the channel | A reused sequence number makes its repair impossible |

**Cost.** If a surviving member lies about a commit, and the peer that processed it stays silent for 3 blocks, that payment can be reported as expired, exceed its grant, or be the second of its request.

**What remains.** After a real loss, only the peer knows what it processed, so the ledger either waits or takes that risk. The administrator chooses. A different payment under a lost id is still not refused, and the audit fails until the repair.

**Tests.** `LostStateScenariosTest.paymentToASilentPeerIsProvenExpiredAfterADeclarationWithSurvivors`, `RepeatedOutcomeTest`, `GrantTest.grantWithoutAPayeePaysBesideASilentPeerIfTheMembersSurvived`, `DeclarationTest.namesSurvivorsOnlyIfEveryCommitHasAnIntactVoter`, `ChannelRepairTest.waiverLetsRequestsBePaidBesideASilentPeer`.
