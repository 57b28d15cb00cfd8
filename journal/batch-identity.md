# One id per batch

[Parts](batch-parts.md) have since replaced the claims. The ids and the review are still in use.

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

## Edited addresses and new ids

To the trees, a paid row with another address was a new row, and only the command line's result file showed the edit.

| option | verdict |
| --- | --- |
| An index of ids by prefix on the nodes | All named batches share their prefix, and a node's list proves no completeness. Not built. |
| A marker request that dates a batch's start, to bound a scan | Batches of 0.2 have none, and results that move no money are rationed. Not built. |
| Read the whole history, which its hash chain proves complete, and the trees of the recipients that it names | Chosen. The cost grows with the history. |

Any unpaid row may be an edited copy, so a debit without a row now blocks every recipient.

The same scan finds a row under another id. Refusing every equal row would stop each month's unchanged payroll, so only a debit that release 0.2
may have made needs confirmation, or a [recent one](#rows-paid-outside-the-batch), and others are listed. The version of the entry's chain block would date it, but a batch must work while the chain is
down, and a new field would stop clients of 0.2. So an entry's salt carries the mark.

### The cost of the scan

A run whose rows are all paid skips the scan. For the others no bound was found that keeps the checks:

| option | defect |
| --- | --- |
| Scan from the batch's first claim, and not at all for a new id | A batch of 0.2 has no claim, and a new id is exactly the case in which equal payments must be listed. |
| Scan the older formats' entries and the last few months | Clients of 0.2 also pay on an upgraded ledger, and an old file under a new id would get no notice. |
| Read backwards until every row has a match | A new row never has one. |

`benchmarks/commands.sh`, on 14 shared cores at a load average of about 50: 20,000 rows took 11.5, 10.3 and 10.3 s, their repeats 8.2, 5.9 and 5.3 s, and
10 rows after 60,000 entries 2.3, 2.5 and 2.6 s. A single payment took 0.9 s.

## Rows paid outside the batch

A row that was paid by hand or in another batch was paid again when the batch had no debit yet: all its rows were rejected, or its first run sent nothing.

| a debit with the row's recipient and amount needs confirmation if | verdict |
| --- | --- |
| It follows the batch's first debit, or the row has failed | Built first, and removed. An edit hides the failure, and a run that sent nothing leaves no debit. |
| It has any age | Stops every unchanged monthly payroll, so users would always confirm. |
| It is at most 5 days old | A failed row that is repeated after a week is paid twice. |
| It is at most 5 days older than the batch's first claim or slot, or than the current read if there is none | Chosen. It uses only certified header times, and a weekly payroll passes. Equal daily payouts need confirmation. |

A run that is refused before its claim leaves nothing on the ledger. So a row that is then paid by hand is protected for only 5 days, until a run commits a claim.

## Signatures in flight

A row that was edited before its signature reached the ledger could be paid in both forms, because no lookup sees that signature.

| option | verdict |
| --- | --- |
| Compare with the result file | Built first, and removed. It covered one client on one machine. |
| A transfer names an id whose outcome revokes it | An edit would never wait, but the wire format and the ledger's rules change, and equal concurrent runs would stop each other. Not built. |
| An exclusive lock | It would also tell which run paid a row, but the plain repeat after a crash would wait 30 blocks. Not built. |
| A log of claims with the digest of the rows, shared by equal runs and released at the end | Chosen. Two commits per run that pays. Only an edit after an unfinished run waits. |

A record is a transfer that the ledger must reject, since a rejection stores the whole request. That needs no new action, and costs no fee and no
history entry. It uses the quota of unpaid results, of which a funded wallet has at least 16 per 63 blocks.

Concurrent runs sign the same id with the same content, and a debit does not show which signature applied. A refund has a nonce in its memo, but a row's memo
belongs to the user and a payment request's is hashed into its id. So the reports say "paid during this run" and "Paid", and name no sender.

## What remains

- Release 0.2 commits no claim, so its rows are unprotected for 30 blocks after it was interrupted.
- A row of 0.2 with two edited cells under a new id shares nothing with its payment that a new row would not.
- `payment_id` is refused. Ignoring it would pay its rows again, and honoring it would keep a second identity.

## What failed

`String.toLowerCase` and ECMAScript disagree on a final sigma before a digit, so one name gave two batches. A shared case found it, and Java now applies
Unicode's condition itself.

The confirmation was at first off for every batch that 0.2 had begun. But 0.2 told users to pay failed rows under a new id, so a repeat after the upgrade
paid them twice. Exempting only the debits before the batch's first one missed rows with a `payment_id`, so no exemption remains.

TypeScript at first chained one promise per row to wait for the claim, which separated the rows' lookups and signatures: 20,000 rows took 108 s of CPU.
They now await one promise.

A name with a zero-width space or a soft hyphen looked equal and named another batch. Such names are refused: removing the character would change
the id of a batch that 0.2 began under that name.

## What the third tester found

Three testers with only the docs tried in turn. None paid a checkout, a refund id or a batch id's row twice under one identity. The first two paid
rows again that had been paid outside the batch, which led to the confirmation rule. The third, on `2b7997f`, did so in two ways that remain:
a payment by hand while an 8,000-row run was under way, and two simultaneous runs of one file under different ids. The rule reads the history
once, at the start. Reading it before each group of rows would narrow that window but not close it, because only the ledger orders two processes' payments.
Closing it needs a ledger rule, such as a batch that holds the wallet exclusively. A refund that timed out also printed the nil id, which is deliberate and was undocumented.
