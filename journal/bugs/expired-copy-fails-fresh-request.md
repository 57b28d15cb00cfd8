# A valid request got 410 `expired`, and was paid

**Status:** fixed.

**Found by** an independent tester of recorded histories, by reading. A tester of the fixes showed it on real processes.

**How it showed.** A program posted an expired signature of an id and a fresh one to the leader at once. Both got `expired`, which is not retryable, and the fresh one was paid. Both SDKs ask for a proof of expiry, so only programs that use the HTTP API were misled.

**Cause.** The leader gave the refusal of one request to every call that waited for its wallet and id.

**Fix.** A call gets a refusal only if it submitted that request. Others get `unavailable`, and their repeat gets the outcome. That covers every refusal, not only `expired`.

**Cost.** One repeat of such a call.

**Test.** `CallScenariosTest.refusalOfAnExpiredCopyDoesNotAnswerAnUnexpiredOne` failed before the fix.
