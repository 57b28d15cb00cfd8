# A captured source has another ledger's honest operator deposed (J19)

**Status:** a limit. It needs a quorum without an honest majority.

**How it shows.** The [protocol review](../protocol-review.md) found it by reading. The source's majority certifies two versions of a channel. The destination's operator gets one that must wait, for its time or for headroom,
and then ignores the other as a duplicate. Its members hold the other, find it omitted, and accuse the operator of censorship. It loses the ledger, and redeems its stake.

By reading, such a source can also certify one credit with a memo of several MiB, which the leader cannot [split](j18-delivery-without-room.md).

**Why it stays.** With an honest majority at the source, all copies are prefixes of one sequence, and their times are within the leader's allowance. A captured source is outside the promises, and can already take
[the pool and every ledger's headroom](../../docs/chain.md#limits).

**What was considered.** A leader that prefers the version with more ready messages stops this script, but not the attack: its version can stop being ready after the comparison. A leader that holds each member's version
would stop it, and lets the source choose how much memory that takes: up to 8.6 MiB per member and source. Neither was built.

**Independent review.** The argument holds. It takes a quorum without an honest majority, and the brief assumes one in each quorum. The test lets the invariants allow the deposition, but no forfeit.

**Test.** `CompetingDeliveriesTest.deliveryThatMustWaitOnlyAtTheOperatorCostsNoStake` shows what is guaranteed.
