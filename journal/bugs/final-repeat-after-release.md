# The repeat of a capture that adds `isFinal` completes once the hold has ended

**Status:** open

**Found by** a tester. A capture that was not final, a release, and the capture's repeat with `is_final` gave 200 at the gateway, where docs/grants.md promises a conflict. Nothing is paid twice, and the hold has ended.

**Cause.** A debit does not record `isFinal`. The SDKs infer it from the hold, which a release or the expiry ends too.

| option | verdict |
| --- | --- |
| Report a conflict if the debit lacks the final nonce | Clients of 0.4.0 sign no such nonce, so the true repeat of their final capture would conflict |
| Sign another nonce in every capture that is not final | Exact for new captures, at one more result for every payment under a grant. Not built |

**Test.** `grants.test.ts` has the expected failure.
