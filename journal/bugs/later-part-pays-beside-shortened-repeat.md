# A run's later part can pay beside a repeat that lacks the void rows

**Status:** fixed.

**Found by** the developer of [the fix for retried rows](retried-row-in-flight-across-repair.md), while looking for the same mistake. It was shown only on the tests' ledgers of both SDKs.

**How it shows.** A first run has 256 rows to one recipient. Part 0 is paid, and part 1 is delayed. A declared base voids part 0. The payer removes its rows, and repeats the batch, which pays the last row in part 0 and slot 0. Part 1 then applies too, unless it has expired.
A repeat with all rows uses the id of part 1, and pays once.

**Cause.** A run decided at its start whether it signs its epoch, so a part that skips a slot of the same run signed none.

**Fix.** Each part decides it, from its own rows. That alone would end every long batch with a repeated recipient at any new epoch. So at an outcome of a later epoch the run asks the members for a declared base, and goes on in that epoch if there is none.
A retry of a failed row now survives an ordinary takeover too. On a real cluster, a command and a TypeScript run of 3,000 rows to one recipient were paused after their first part until a takeover; each then paid all its rows once.

The ledger could instead cancel only after a declared base. That needs a new field in its state, or a scan of the chain of any length, so it was not built.

**Cost.** One cancelled part and one poll per new epoch. On a ledger that has ever had a declared base, or if the poll fails, the remaining rows end as `unknown`, and the batch must be repeated.

**Tests.** `RepairedRepeatTest.secondPartOfARunEndsOnlyAtADeclaredBase`, and its two counterparts in `interruptions.test.ts`.
