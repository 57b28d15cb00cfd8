# A run's later part can pay beside a repeat that lacks the void rows

**Status:** open.

**Found by** the developer of [the fix for retried rows](retried-row-in-flight-across-repair.md), while looking for the same mistake. It was shown only on the TypeScript tests' ledger; the Java client has the same rule.

**How it shows.** A first run has 256 rows to one recipient. Part 0 is paid, and part 1 is delayed. A declared base voids part 0. The payer removes its rows, and repeats the batch, which pays the last row in part 0 and slot 0. Part 1 then applies too, unless it has expired.
A repeat with all rows uses the id of part 1, and pays once.

**Cause.** A run decides at its start whether it signs its epoch, so a part that skips a slot of the same run signs none.

**What was considered.** Signing the first read's epoch in such parts would end every long batch with a repeated recipient at any takeover. The run would instead have to ask the members at a new epoch whether it has a declared base, and go on if not. That is not built.

**Test.** "a run's second part pays nothing beside a repeat without its void first part" in `interruptions.test.ts`.
