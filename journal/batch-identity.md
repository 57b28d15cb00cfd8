# One id per batch

## Problem

Release 0.2 identified a row by the result file, a hash of the rows, `--id`, a `payment_id` column or the web wallet's name, and within a batch by
the row's rank among its recipient's rows. An evaluation made it pay a whole payroll twice in three ways: an edited file without its result file, an
added `payment_id` column, and the same batch in two clients. Swapping a salary and a bonus was refused, a failed row could not be retried, and
next month's equal payroll paid nothing.

A mandatory id removes the guessing. What remained was to map rows to request ids so that a repeat may add, reorder, correct and retry rows, from
any machine, while an earlier run's signatures are still valid for 30 blocks.

## Options

The first four were rejected by a counterexample and not built.

| ids from | defect |
| --- | --- |
| Recipient and rank (0.2) | Reordering conflicts, and a failure uses up the row's id. |
| Recipient and slot 0, 1, 2, with paid slots matched to rows by content | Two runs can sign one row at different slots. Run 1 has C at slot 2 and D at 3 in flight; run 2 has an added row, so it signs C at 3. Slot 2 of run 1 and slot 3 of run 2 apply, and C is paid twice. Sorting the rows does not help after an insertion or a failure. A removed row can also hide a paid slot behind a gap. |
| The same, with one content in flight per recipient | Safe, but 2,500 rows to one recipient take 2,500 round trips. |
| Recipient, content and attempt | Safe under any concurrency, but a paid row with an edited memo is paid again, because nothing leads to the old id. Finding it needs a scan of the history, and batches of 0.2 need a second mechanism. |
| A digital search tree per recipient (chosen) | A row's content hashes to a path, and the row is signed at the first unused slot on it. All runs agree on that slot, used slots have no gaps, and a failure moves the row one level down. It needs one round per level, about 15 for 2,500 rows. |

The slots are numbered as a heap, so the ids of 0.2 are slots 0 to n - 1 of the same tree, and its batches continue without conversion. The page's
derivation of a UUID from a name became everyone's for the same reason.

`SlotTreeTest` interleaves abandoned and concurrent runs with added and shuffled rows, failures and late signatures.

## Cost

`benchmarks/commands.sh` pays 20,000 rows to 8 recipients, the deep case for the tree. Three batches each, on 8 cores of a machine with a load average
above 55, where 0.2 took about three times as long as when idle:

| version | seconds |
| --- | --- |
| 0.2 | 12.1, 9.6, 10.7 |
| The tree, with the lookup of 0.2's implicit id | 12.2, 10.3, 9.4 |

The versions were not alternated, and an idle machine would expose the extra rounds more. As a check of the upgrade, 0.2 was killed after 4,864 of 8,000 rows.
This release refused the file under a new name, with and without its result file, and paid the other 3,136 under the old id.

## What remains

- To the ledger, a paid row with another address is a new row, like an added employee. Finding the old row needs a scan of the whole history, and an
  index of a batch's rows on the ledger needs a new format. The command line refuses this edit and the next one if its result file shows them.
  That file only ever causes a refusal, so losing it still pays no unchanged row twice.
- A row that is edited while its signature is in flight can be paid in both forms, if the two paths have diverged. With one row per recipient
  both use slot 0, and only one applies.
- The command line of 0.2 derived a missing id from the rows. The command now looks that id up first and refuses if it has debits, since it cannot tell a
  repeat from next month. If such a file was edited and its result file lost, nothing leads to the id, as in 0.2.
- `payment_id` is refused. Ignoring it would pay its rows again, and honoring it would keep a second identity.

## What failed

`String.toLowerCase` and ECMAScript disagree on a final sigma before a digit, so one name gave two batches. A shared case found it, and Java now applies
Unicode's condition itself.

A name with a zero-width space or a soft hyphen looked equal and named another batch. Such names are refused: removing the character would change
the id of a batch that 0.2 began under that name.
