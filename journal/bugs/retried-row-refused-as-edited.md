# A row that was refunded and then paid counted as edited while its recipient's ledger was down

**Status:** fixed in format 4. A run now reads the wallet's new entries after its last lookup. A refund precedes the retry of its row, so that read shows it whenever the lookups saw the retry. "a refund and a retry during the review are no edit while the recipient's ledger is silent" in `batches.test.ts` passes. The text below describes the earlier state.

**Found by** an independent tester of the clients.

**How it showed.** A row was refunded, and a repeat paid it. During an outage of the recipient's ledger, a repeat with appended rows exited with 1 and "no row has that payment". Other recipients were not paid.

**Cause.** Both debits were `unknown`, and `SlotTree` counts an unknown slot as a payment. The second one had no row left.

**Fix.** In both SDKs, a slot whose refund is in the payer's history counts as no payment. It stays `unknown`, so that recipient gets nothing more in this run. An unknown slot without a refund still refuses an edit.

**Tests.** `BatchEditTest.refundedAttemptIsNoEditWhileTheRecipientsLedgerIsSilent`, and "a refunded attempt is no edit while the recipient's ledger is silent" in `sdk-typescript/test/batches.test.ts`, failed before the fix.

**Open.** The refusal remains if the refund and a concurrent run's retry both come after this run's read of the history, and before its last read of the slots. A repeat is not refused.
"a refund and a retry after the read of the history are no edit" in `batches.test.ts` is expected to fail. No fix was built, and the Java SDK has no such test.

**Cost.** None.
