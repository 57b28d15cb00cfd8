# A batch that lost the network discarded its results

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line.

**How it showed.** `pay-batch` exited with 1 after twice its timeout, without JSON, and its result file listed paid rows as unknown.

**Cause.** `BatchSender` chose an expiry for its last, empty round, and any timeout outside a row's own call threw.

**Fix.** There is no empty round. After the first row is submitted, a failure stops new submissions, waits for the open ones, and ends the rest as `unknown`. Only a conflicting claim still throws, since those rows cannot be repeated.
A timeout before the first row exits with 4, because an earlier run may have paid.

**Test.** `ClientOutageTest`, the two cases `batchKeepsItsResults...`, and `WalletRepeatIT.repeatableCommandsThatTimeOutAreUnknown`. All failed before the fix.

**Cost.** None.
