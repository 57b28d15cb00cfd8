# A gateway's key in mixed case pays again in another client

**Status:** open.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it shows.** The gateway refunds with the key `Rma-17`, and a command or an SDK refunds again with `rma-17`; so does the reverse order. Keys that differ only in case are two refunds at the gateway, and one elsewhere.
After the gateway has paid a UUID key in mixed case, another client pays that UUID again.

**Cause.** Refund ids and UUIDs ignore case. The gateway saves a hash of its key as given, and the other clients can try only [a few spellings](refund-id-case-pays-twice.md).

**Not built.** A gateway that hashes the key in lower case would merge distinct keys, such as those in Base64, and a copy of 0.4.0 would pay its retries again.
For refunds, a second hash after the memo's nonce could relate the spellings, except for those of 0.4.0.

**Tests.** `GatewayIdTest.refundIsNotPaidAgainAfterAKeyInMixedCase` and `uuidIsNotPaidAgainAfterAKeyInMixedCase` are expected to fail.
