# An announced fee increase rejected holds 31 days early

**Found by** a tester's script, `announced-fee-rejects-holds`.

**How it showed.** Seconds after the announcement, holds of 10 minutes and grants of one day ended as `fee_too_high`.

**Cause.** A creation was checked against every announced fee, whatever its lifetime.

**Fix** (format 5). Only fees that can apply before the expiry count, with a margin of 60 blocks. The ledger has no block interval, so it takes that from the change's own notice of 31 days.
A grant that is no hold guarantees nothing, so only the current fee rejects it; its `maxFee` bounds the fees that it provides for.

**Test.** `GrantTest.announcedFeeRejectsOnlyAHoldThatItCanAffect`. `FeeChangeTest.increaseCannotRaiseWhatAGrantSpendsOnFees` expected the rejection of a late grant, and now that the new fee exceeds its limit.
