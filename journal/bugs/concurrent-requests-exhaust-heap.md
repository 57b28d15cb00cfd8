# Concurrent refunds and payments of requests exhausted the heap

**Found by** a tester's script `concurrent-requests-exhaust-heap`. It was never released.

**How it showed.** With a heap of 512 MiB, 1,000 concurrent `payRequest` calls ended a TypeScript program, and 4,000 a Java one.

**Cause.** [The fix for repeated refunds](refund-repeats-after-repair.md) made every call derive and query 256 ids at once, without a bound.

**Fix.** Only a declared base leaves a gap in a sequence. Members now sign whether their ledger has ever had one, in the statement `Declaration`, which a client asks for once per block.
Without one, a call reads only up to the first unused id. Otherwise `GapScanner` runs 16 scans at a time per channel, and derives the ids inside that bound.

**Cost.** One linearizable read per call, after the first unused id. Nodes must be upgraded before their clients. One run each, on a busy machine:

| CPU time of the client | 0.4.0 | now |
| --- | --- | --- |
| TypeScript, 200 sequential `payRequest` | 4.4 s | 5.2 s |
| TypeScript, 4,000 concurrent `payRequest` | 6.4 s | 7.9 s |
| TypeScript, 4,000 concurrent refunds | 3.4 s | 4.6 s |
| Java, 200 sequential `payRequest` | 6.5 s | 6.7 s |
| Java, 4,000 concurrent `payRequest` | 5.2 s | 6.0 s |

A ledger with a declared base keeps the cost of the scan for good, so a burst of thousands of calls there can end `unknown` at its timeout. With the scan forced on, 4,000 concurrent TypeScript calls of `payRequest` completed in 54 s and 400 MiB.

**Other designs.** The epoch's number is no signal, since epochs are renewed daily. A window of a few ids misses a longer gap.

**Tests.** `RepairedRepeatTest`, `CallScenariosTest.membersStateThatTheLedgerHasNoDeclaredBase`, `LoweredBaseTest.ledgerResumesWithEveryPaymentAfterTheLossOfItsUncommittedBase`, `gap-scanner.test.ts`.
