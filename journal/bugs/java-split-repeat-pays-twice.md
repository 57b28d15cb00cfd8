# The repeat of a Java split paid an unknown row again

**Found by** a tester's script `java-split-repeat-pays-twice`.

**How it showed.** A row was `UNKNOWN` because its recipient's ledger was stalled. The documented repeat sent it again under the next slot, and both completed.

**Cause.** Only the read of the history let an unknown debit end its row, and a split reads no history. For the same reason the TypeScript split missed an old refund, and refused unchanged rows as edited.

**Fix.** Splits and batches share `BatchSender.findOpenRows`: a row is open only if each of its debits is proven to have failed. Without the history, both SDKs ask `GetIncoming` for the refund of each unknown debit.

**Cost.** One linearizable lookup per unknown debit of a split.

**Tests.** `InterruptionTest` and `interruptions.test.ts` run `test-vectors/interruptions.json`: 4 operations, 4 histories, and a restart, a new key or a repair after each call.
