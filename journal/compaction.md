# Compactions and table files

## Problem

Universal compaction rewrites a whole column family in one job, at the latest every 30 days, on the only compaction thread. Flushes meanwhile add sorted runs,
and at 48 RocksDB stops all writes. Suspending that thread on a loaded node reproduced the stop. The job also needed as much free space as all table files.

Separately, RocksDB opens only 16 table files at a start, and reports another missing one as an I/O error. A large store then exited at every start.

## Options

| Option | Verdict |
| --- | --- |
| A second compaction thread | Both have the lowest priority, so a saturated node starves both. The long job and its space remain. Not built. |
| Universal compaction without the periodic rewrite | A job for size amplification is as long. Not built. |
| Leveled compaction, with jobs of at most 32 write buffers | Chosen. An old store opens as it is. |
| No write stall for any backlog | Chosen too. A backlog slows reads, while a stop would end the node's votes on every ledger. |

With the thread suspended for 360 s at 3,000 offered transfers a second and write buffers of 1 MiB, the node kept writing. It had 127 table files and 116 MiB by then,
and 47 MiB 20 s after the thread resumed. The write amplification of the two styles was not compared; updates are in the archive, which no compaction touches.

The store now checks the size of every live table file when it opens, and treats a table file that disappears later as damage, unless `SYNCED` is gone too.
A store of 1,210 MiB in 43 files, without one of them, moved itself aside at the first start. `TableFilesTest` covers all three.
