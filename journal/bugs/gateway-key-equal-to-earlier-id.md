# A key that equalled an earlier outcome's id got that outcome

**Found by** a tester's script `gateway-key-equal-to-earlier-id`. It was never released.

**How it showed.** A backend used one payment's `id` as the next one's `Idempotency-Key`. It got 200, and nothing was paid.

**Cause.** The gateway looked up every UUID key as a command's `--id`, also one that it had derived itself. Refund ids had the same mistake.

**Fix.** A UUID of version 8 or 13, which derivations produce, has no alias: in the gateway, and among refund ids in both SDKs.

**Cost.** As in 0.4.0, the gateway does not find a command's payment whose `--id` has such a version.

**Tests.** `GatewayTest.keyThatIsAnEarlierOutcomesIdHasNoAlias`, `GatewayIdTest.refundWhoseKeyIsAnEarlierRefundsIdIsNoRepeat`, `refund-names.test.ts`.
