# Derived ids fell into reserved ranges

**Status:** fixed.

**Found by** an independent tester of the TypeScript SDK.

**How it showed.** (a) One in 65,536 batch rows has an id of a payment request's form, and its status was a conflict. (b) A shop with a recovery key could not refund a payment whose id starts with `ffffffff-ffff`.

**Cause.** `deriveId` keeps its parent's first six bytes and has arbitrary last ones.

**Fix.** A new derivation would make a begun batch or refund pay again, so every existing id stays, in both SDKs.

- (a) The wallet's own outcome under such an id is its status. It is a conflict only if the wallet also has that request's payment or first attempt. The conflict used to guard against a plain payment under a request's id,
  which no SDK signs any more ([bug-request-id-paid-twice.md](request-id-paid-twice.md)).
- (b) Each refund slot of such a payment has a second id, which starts with `fe`. It is signed only after a read shows a recovery key, and the first id is absent past that read's block. A wallet never loses
  its recovery key, so at most one of the two can apply. A caller's unused id with the prefix, of a payment or a batch, is refused at once instead of timing out.

**Tests.** `sdk-typescript/test/repeats.test.ts`: "a batch row whose id", "a payment with the recovery key's id prefix" and "an unused id that only"; all failed before the fix.

**Cost.** A refund of case (b) waits for the next block, and so for the chain. `getStatus` also reported a plain payment under an unpaid request's id, until [a later fix](plain-payment-under-request-id.md).
Release 0.3.0 does not list a refund under a second id, and cannot send one for that payment either.

**Java.** `ReservedIdTest.rowWhoseIdHasTheFormOfARequestsIdHasAStatusAndRepeats` and `WalletRepeatIT.paymentWithTheRecoveryPrefixIsRefundedOnce` failed before the fix.
