# Batches as parts

## Problem

No lookup shows a signature in flight. Without a change to the ledger, [clients announced their rows](batch-identity.md#signatures-in-flight) in logs of rejected transfers: one per batch, and one per wallet with fingerprints of the rows.
Each fix to those locks made another bug. Batches [needed the quota of rejections](bugs/batch-needs-rejection-quota.md), [starved](bugs/slow-client-starves-in-row-log.md), [kept claims](bugs/finished-batch-keeps-row-claim.md),
and refused each other when two orders shared a courier's fee. An edit after an interrupted run waited 30 blocks.

## Decision

Format 4 has `MultiTransfer`. A batch is a sequence of them, and the id of part `N` derives from the batch's id and `N`. A run reads the parts, subtracts them from its rows and signs the next one.
The ledger applies one request per id, so the part's id is a compare-and-set on the batch's whole state, and an abandoned signature needs no lock: it either becomes that part, which the next run reads, or never applies.
[docs/client.md](../docs/client.md#batches) has the rule.

| question | option | verdict |
| --- | --- | --- |
| What orders the runs | A token per wallet | Not built. Unrelated batches would conflict, and a token does not show which rows the earlier holder paid. |
| | The part's index | Chosen. Parts are sequential, so a run pays 256 rows per commit. |
| A row's id | The recipient's lowest unused slot | The first design, and not built. A client of 0.3.0 signs a recipient's second row at slot 1 or 2, by its content. If a part pays that row at slot 1 while the signature for slot 2 is in flight, both apply. |
| | The first free slot on the row's path, as before | Chosen. Both signatures then have one id. It costs about 15 hashes per row for a recipient with 2,500 rows. `BatchPlanTest` interleaves both kinds of client. |
| The claims of earlier releases | Ignore them | An edit just after an interrupted old run would pay both forms, which those releases prevent. |
| | Read them, and write none | Built first. [Concurrent runs paid both forms](#claims-in-parts). |
| | Read them, and write one in each part | Chosen |
| A destination that is unavailable | One destination per part, always | Not built. A small batch would take a commit per destination, and could be paid in part when its balance runs out. |
| | Mixed parts until the first refusal | Chosen. The refusal is unproven, so a refused destination is tried last, with escalation. |
| A payment by hand during the run | Read the new entries before each part | Removed. It [cannot close the window](bugs/j1-concurrent-batch-row.md#why-it-is-a-limit), and it stopped intended payments. |

## Claims in parts

On real processes, a client of 0.3.0 and this release ran one batch id at once, each with another recipient in its last row. Both rows were paid.
This release had read the claims before the other wrote one, and the other saw no claim and had read its slots before the part applied. Rows of different recipients share no id.

| option | verdict |
| --- | --- |
| Read the claims again before each part | Narrows the window, and cannot close it. |
| Commit, renew and release claims as 0.3.0 does | Brings back a commit per run, the need for the quota of rejections, and the bound on each signature's expiry. |
| Give part `N` the id of claim `N` | Free, but a client of 0.3.0 cannot decode that outcome, so it could never read or finish such a batch. |
| One more row in each part, whose id is the next claim's | Chosen |

That row goes to a ledger that never exists. The ledger stores it as a rejected transfer, which is the form of a claim, and a debited row offsets it in the quota.
Such a row no longer counts towards the balance that a `MultiTransfer` needs. A part is inadmissible if a row's id is used, so exactly one of two runs takes an index:

- If the part does, the older client finds a claim at the index that it tries, and stops unless its rows start with the claimed ones.
- If the older client does, the part is refused. This release reads that claim, and stops on the same condition. It ignores a release that is later than its first read, because it has not seen that run's rows.

Each part is its own claim, so nothing is renewed or released. The cost is one row in 256, and that a client of 0.3.0 waits 30 blocks before it edits such a batch.
Release 0.2 has no claims, and [keeps its limit](bugs/j3-edited-row-of-0-2.md).

## A failed row that another run retries

A run reported a row's refund at once. A concurrent run could then retry and pay that row, and the first still ended with `refunded`, even if it had read the retry's part.
Its user might pay the row by hand, and its result file could replace the other run's.

A run now keeps its failures until it has sent its last part. It then reads the wallet, and the slots of the failed rows' recipients, and gives such a row the result of a retry.
Slots also show the retries of clients without parts. If that read fails, the row is `unknown`. A run without a failure reads nothing more.
Java reports earlier once it holds 8,192 failures, to bound its memory. No run can report a retry that starts after its last read.

## Memory and slow links

A result holds two proofs, and the command line kept every result, an index of the whole history and the parsed result file. In a container of 512 MiB it failed at 19,000 rows, partly because its launcher gave the whole heap to the young generation.

- `streamBatch` passes each proof on and keeps none. For that it reports the rows of earlier runs before the review.
- The history is read backwards, so that the first debit with a row's fields is the newest, and no other is kept.
- The result file is parsed as a stream.

A repeat started 4,096 lookups under one deadline, so [on a slow link](bugs/batch-repeat-livelock.md) none of its attempts finished. Now each lookup has its own timeout. Their number starts at 64, and follows the latency of the payer's ledger between that and 2,048.
The credit's latency is left out of that signal, or one stalled destination would shrink the window for all.

A JVM without memory exits with 3, which the command line uses for a final outcome. That code cannot be configured, so commands now abort without a dump, which exits with 1.

## Results

`benchmarks/commands.sh` on an idle machine with 32 cores, shortened to two batches per run. The versions alternated three times.

| seconds | claims (`0d0bfe35`) | parts |
| --- | --- | --- |
| 20,000 rows | 7.5 to 8.6, median 7.9 | 6.7 to 8.0, median 7.4 |
| Their repeat | 4.5 to 5.2 | 4.1 to 4.8 |
| 10 rows after 40,000 entries | 1.7 to 2.2 | 1.7 to 2.2 |

On 3 cores that also ran both clusters, parts are slower: 12.3 to 13.8 s against 10.1 to 11.2 s in four alternating runs of 20,000 rows. A profile showed the command's main thread trimming cells
and writing the result file three times. After those two fixes the runs took 12.7 to 13.9 s against 10.7 to 13.5 s, on a busier machine. The likely rest is the 79 sequential commits and each row's `GetOutcome`; that was not measured.

With `-XX:MaxRAM=512m`, 200,000 rows, their repeat and their dry run each peaked at 441 to 450 MiB of resident memory. They took 152, 197 and 76 s on three busy cores that also ran the cluster.
A second batch whose 200,000 rows all equal earlier payments peaked at 461 MiB.

On real processes, releases 0.2 and `0d0bfe35` each paid one batch and were killed during another, after 4,096 and 1,020 of 6,000 rows. After the upgrade this release paid exactly the rest.
`0d0bfe35` also finished a batch that this release had begun. Release 0.2 refuses such a batch if a recipient has several rows, and pays nothing.

The estimate was 500 lines of Java for the 1,685 of the claims, the row log, the trees and the review. They became about 1,600, with the ids and the lookup window. Parts themselves are small; the rest is the review, the read of older rows and the bounds on memory and lookups.

## A starved lookup on a slow link

`PartSenderTest`'s slow link failed in 3 of 48 concurrent runs, and once in the full suite: a lookup timed out after 10 s, although all of them together take 12 s.
The likely cause is that exchanges share the link equally, so the many small ones that refill the window starve one large one. A lookup that times out while others
are still being answered now starts again. A silent ledger still fails after one timeout. With that rule, none of 48 runs failed.

**Review of the changed tests,** by a model that read them and wrote none. `PartSenderTest.batchIsPaidWhileTheQuotaOfRejectionsIsExhausted` keeps its trigger, and counts exactly one rejection per part.
Its mock applies no quota to a part, so the ledger's side rests on `MultiTransferTest`. The counts in `batches.test.ts` follow from that one added row. Neither is weaker.
