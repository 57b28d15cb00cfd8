# Reads beyond what the ledger has

**Problem.** A job whose clock was 10 s fast exported consecutive periods, each up to its own time. A payment after one export belonged
to that period, and so was in neither file. A cursor above the wallet's sequence likewise skipped entries without an error.

Entry times never decrease, so a period is complete exactly when a linearizable read has a header time at or after its end.

| option | result |
| --- | --- |
| Warn, and exit with 0 | A script still loses the payment. |
| Always fail | `--to` of the current time fails at random, with clocks a few milliseconds apart. |
| Always wait | A statement for today blocks until midnight. |
| Wait up to the timeout; otherwise deliver the entries so far, and fail | Chosen. A skewed clock costs only its skew, a person sees today's entries, and a script sees an error. |

A start without an end is treated alike, because a job that continues from its own time has the same gap. The web page's search follows
new entries, so it needs no end; its export of an open period is named `statement-incomplete.csv`.

**Tests.** `StatementBoundaryTest`, `WalletIT.statementSelectsDatesAndKeepsMemos`, and "a statement waits for the end of its period" in `merchant.test.ts`.
