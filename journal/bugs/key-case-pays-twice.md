# A gateway's key in mixed case pays again in another client

**Status:** fixed for refund ids of up to 10 letters; open for longer ones, and for UUIDs.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it showed.** The gateway refunded with the key `Rma-17`, and a command or an SDK refunded again with `rma-17`; so did the reverse order. Keys that differ only in case are two refunds at the gateway, and one elsewhere.
After the gateway has paid a UUID key in mixed case, another client pays that UUID again.

**Cause.** Refund ids and UUIDs ignore case. The gateway saves a hash of its key as given, and the other clients tried only [three spellings](refund-id-case-pays-twice.md).

**Fix so far.** Both SDKs hash every case variant of a refund id with at most 10 letters. That needs no lookup, and covers the refunds of 0.4.0.
Of the tester's 7 pairs, one still refunds twice: the gateway with `RMA-17` and with `rma-17`, which are two keys.

**Cost.** Up to 1,024 hashes for each earlier refund of the credit, if one of the two ids is a gateway's.

| option for the rest, not built | obstacle |
| --- | --- |
| The gateway hashes a refund's key in lower case, signs a UUID key itself, and keeps the old id as an alias | It relates all spellings, but a gateway of 0.4.0 that gets the retry pays again. The upgrade steps replace all gateways at once, but an operator who misses one would pay twice for any Base62 key |
| A second hash in the memo | Statements recognize a refund by a memo that ends in its nonce, and 0.4.0 compares all that precedes the nonce |
| The gateway refuses such keys | 0.4.0 accepts any ASCII key, and Base62 keys are common. The retry of a paid request would get a 400 |

**Tests.** `GatewayIdTest.refundIsNotPaidAgainAfterAKeyInMixedCase`, `keyInMixedCaseIsNotPaidAgainAfterARefund` and `refund-names.test.ts`.
`GatewayIdTest.refundIsNotPaidAgainAfterALongKeyInMixedCase` and `uuidIsNotPaidAgainAfterAKeyInMixedCase` are expected to fail.
