# A batch that retries a refunded row can pay it beside its repeat

**Status:** fixed.

**Found by** a tester of [the preconditions](refund-in-flight-across-repair.md), on real processes, in 2 of 2 runs.

**How it shows.** A row is refunded, because its recipient on another ledger is not open. The next run signs it for a later slot, and that part is delayed. Both ledgers are restored from backups, which voids slot 0.
A repeat pays the row in slot 0, and then the delayed part applies: 1,000 for a row of 500, and both runs report success.

**Cause.** Only a run that had found a rejected row signed its epoch. That assumed that a repair repeats every debit, which needs the other ledger's copy.

**What was tried.** Signing the epoch after any failure fixes this case, but not a run that adds a row for a recipient whom the batch has paid, beside a repeat without the void row. The tests show both.

**Fix.** The rule names the cause and no status: a run signs its epoch if slot 0 of an open row's recipient is used. A part that holds slot 0 needs none, since any repeat uses that id first.
Refunds always sign their epoch. A second payment of a payment request is refunded by its recipient's ledger. [A later part of a first run](later-part-pays-beside-shortened-repeat.md) needed the same rule.

**Cost.** Such a run ends as `unknown` at a new epoch of a ledger that has had a declared base, and must be repeated.

**Tests.** `RepairedRepeatTest.partThatFollowsAVoidDebitPaysNothingBesideTheRepeat`, and its counterpart in `interruptions.test.ts`.
