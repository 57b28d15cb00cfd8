# Three kinds of call wait for members or the chain (J36)

**Status:** open.

**Found by** earlier reviews ([member-statements.md](../member-statements.md), [payment-requests.md](../payment-requests.md)).

**How it showed.** Each ends with a timeout, and none with a wrong answer.

1. A payment under a chosen id, a refund or a batch waits while a majority of the members backfills its history.
2. The proof that a request has expired waits for the chain's next block.
3. A receipt of an ended epoch cannot be checked while that ledger's members are unreachable.

**Cause.** Each needs a statement from a majority of the current members.

**Not fixed.** No client can drop the wait safely.

1. A member without the history cannot know that an id is unused. Signing anyway is [J5](j5-repeated-id.md).
2. An absence names only a chain height. The ordering of [J4](j4-hidden-rejected-slot.md) could replace the block, but without TLS a replayed absence would then make a paid request `expired`, which is final. A safe proof needs a statement that names its update.
3. Trusting former members is [J8](j8-former-members.md). A proof without the members needs an accumulator of headers in a new format, which stored receipts lack.

**Tests.** The three tests of `AvailabilityLimitTest` are marked as expected to fail.
