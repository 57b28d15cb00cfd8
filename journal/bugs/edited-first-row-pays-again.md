# Another wallet paid a batch again after an edit of its result file's first row

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes. It was a regression of [edited-result-file-is-overwritten](edited-result-file-is-overwritten.md).

**How it showed.** The first row got a line break in a cell, or the columns `address` and `receipt` were deleted. A repeat with another wallet's key exited with 0 and paid every row.

**Cause.** A pattern searched one physical line for two addresses. As in the version before it, a file without a match counted as one of release 0.2, which names no payer.

**Fix.** `ResultFilePayer` parses the file as CSV, and refuses it unless it shows this wallet as the payer. The payer is in the column `payer`. If that is renamed or shifted, it is the only address that every row has besides those of its recipient, memo and receipt. Only the header of release 0.2 needs no payer.

**Test.** `BatchResultsTest`, of which 14 cases failed before.

**Cost.** The batch's own wallet is refused too if the payer column is deleted, if it is renamed and a row lacks the payer or all rows share a further address, or if the columns of a file of release 0.2 were changed. The error asks for a column named `payer`.

**Limit.** The file is not signed. One that is cut down to exactly the columns of release 0.2 is a file of that release, and one whose payer column is replaced with another address names that wallet.
