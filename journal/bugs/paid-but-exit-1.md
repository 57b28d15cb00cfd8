# A completed payment exited with 1 and no id

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** With standard output on a full disk, `pay` paid, and printed only `cannot write to standard output`. A repeat paid again.

**Cause.** The failed write threw before the status was returned. A receipt that could not be saved also gave exit code 1.

**Fix.** The exit code of a payment, refund, withdrawal, deposit or key change stands for its status, and standard error gets a result that standard output cannot take. `pay` prints its id before it sends.
A batch whose result file or receipts fail still prints its counts; it exits with 1, because its repeat is safe and writes them.

**Test.** `WalletRepeatIT.failedOutputChangesNoExitCodeOfAPayment`. It failed before the fix.

**Cost.** Exit code 0 of `pay` or `refund` does not imply that the receipt was saved. `status --receipt` fetches it, and fails if it cannot.
