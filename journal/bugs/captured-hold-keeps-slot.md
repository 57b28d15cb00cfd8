# A fully captured hold kept one of its wallet's 256 slots

**Found by** a tester's script, `captured-hold-keeps-slot`.

**How it showed.** A shop captured each hold in full without `is_final`. After 256 orders the payer's next hold was rejected with `too_many_grants`, for up to 30 days.

**Cause.** Only a final capture, a release or the expiry ended a hold, because a refund must be able to return to it.

**Fix** (format 5). A hold ends when its whole amount is captured and its last capture is local or acknowledged. Until then it does not count towards the 256, like those that format 4 left.
Keeping such a row until its slot was needed was rejected: it would still count towards the ledger's 131,072.

**Cost.** A release or read of such a hold now finds no hold, as after a final capture.

**Tests.** `GrantTest`: `fullyCapturedHoldEndsOnceNoCaptureCanBeRefunded`, `formatFourKeepsAFullyCapturedHoldWhichThenTakesNoSlot`.
