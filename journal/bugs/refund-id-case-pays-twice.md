# A refund id paid twice in another letter case, beside the gateway

**Status:** fixed for keys in lower or upper case.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** The gateway refunded with the key `RMA-17`, and `wallet refund --refund-id rma-17` refunded again. So did the reverse order, and the TypeScript SDK.

**Cause.** Refund ids ignore case, but the gateway's memo holds only the hash of its key, and both SDKs hashed one spelling.

**Fix.** They hash the id as given, in lower and in upper case. Keys in mixed case have [their own entry](key-case-pays-twice.md).

**Tests.** `GatewayIdTest.refundWhoseKeyIsAnEarlierRefundsIdIsNoRepeat` and `refund-names.test.ts`.
