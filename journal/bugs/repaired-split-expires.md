# After a repair, the gateway reported a paid split as expired

**Found by** a tester's script `repaired-split-expires`.

**How it showed.** The repeat of a paid split got 503, and later 402 `expired`. The new key that this invites paid both rows again.

**Cause.** A repair repeats rows without `RowOutcomes`. The gateway judged the split by its own id alone, which had no outcome while its row ids were used.

**Fix.** [The rows decide](../../docs/client.md#requests-with-rows). `Wallet.submitSplit`, which the gateway now calls, reads them unless the request applies, and sends only those that the repair has left void. In both SDKs, any other `MultiTransfer` with a used row is a conflict and never `expired`.

**Cost.** A split that fails reads 256 ids. If every row was repeated, the split's id has no outcome, and its status by id is `unknown`. [An edited repeat](edited-split-pays-after-repair.md) has its own fix.

**Tests.** `SplitTest`. The TypeScript check before a cancellation has no test of its own.
