# Concurrent refunds of one payment read every slot again after each conflict

**Found by** a tester's script `concurrent-refunds-reread-slots`. It was never released.

**How it showed.** 40 partial refunds made 6,690 HTTP requests instead of 490, and 23 of 100 timed out.

**Cause.** Each lost race started a new `SlotReader`, so the cost was cubic.

**Fix.** In both SDKs a call keeps its reader, which returns each used id once.

**Test.** `interruptions.test.ts`, "concurrent refunds of one credit follow each slot once". Java has no test of this cost.
