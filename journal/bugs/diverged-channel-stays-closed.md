# A channel that diverged under 0.3.0 or earlier stays closed, with its wrong amounts

**Status:** open. It was listed as a limit, although [its review](lost-debit-stalls-ledger.md#independent-check) names a fix.

**How it shows.** The source reused the sequence numbers of void messages. The two ledgers refuse payments to each other, and the debits under those numbers are neither credited nor refunded. After a later declaration, that channel's cursor is invalid for good.

**Cause.** A repair continues one hash chain, and this channel has two versions of it.

**Not built.** A step could settle both versions from the two logs: repeat the void debits, refund the reused ones, and restart the chain. Formats 1 to 3 kept no proof of a delivery, so it would trust the peer.
`chain waive-repair` at least keeps such a channel from blocking other requests.

**Test.** `ChannelRepairTest.channelThatDivergedInFormatThreeReopens`.
