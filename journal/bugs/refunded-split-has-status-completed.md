# A refunded split had the status completed

**Found by** a tester's script `refunded-split-has-status-completed`.

**How it showed.** `wallet status` exited with 0 for a split whose rows had all come back.

**Cause.** `getStatus` took `RowOutcomes` for a final status. Java's `resumeWithdrawal` likewise reported a split or a grant as a completed withdrawal.

**Fix.** `getStatus` of both SDKs follows the rows. Rows that ended differently give `unknown` with their counts, since a failure would invite a second payment of the completed ones. `resumeWithdrawal` accepts only a withdrawal's outcome.

**Cost.** The status of a split, or of a cancelled id, reads 256 ids. `submitOnce` and `sendRequest` of a raw `MultiTransfer` still return `completed` once it has applied, as documented.

**Other design.** A new status `partial` would break every exhaustive switch in users' programs.

**Tests.** `SplitTest`, `interruptions.test.ts`.

A tester of this fix found, with the script `java-client-status-of-refunded-split`, that `NetworkClient.getStatus` still said `COMPLETED`. Both forms now share the wallet's step: `SplitTest.everyLookupOfARefundedSplitHasTheStatusOfItsRows`.
