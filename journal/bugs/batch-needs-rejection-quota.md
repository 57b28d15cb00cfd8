# A flood of rejections stops a wallet's batches after four runs

**Status:** fixed by [parts](../batch-parts.md), which store no rejection. `PartSenderTest.batchIsPaidWhileTheQuotaOfRejectionsIsExhausted` passes.

**Found by** a developer, from a lead of an independent tester.

**How it showed.** On a real cluster, a wallet without funds used up its ledger's 32,768 rejections and went on sending. Another wallet's first four batches took 1 to 2 s each, and the fifth 22 s.
The sixth, on the command line, ended with `RATIONED` and exit code 4. A plain payment completed at once. After the flood the repeat paid the row, and no row was paid twice. Without the flood, each batch took under 2 s.

**Cause.** A run stores its two claims and two releases as rejections. Once the shared [quota](../rations.md) is used up, a funded wallet has 16 per 63 blocks. By the code, each unlocked tab of the web wallet is a run, and the signing key's key changes share those 16.
A run of over 4 distinct rows also stores [one rejection per 16 of them](j1-concurrent-batch-row.md) before its claims. By arithmetic, one of over 224 then sends nothing until the flood ends.
Only unpaid rows count. Also by arithmetic, nine runs of 65,000 that are each interrupted before they pay have the effect of a flood.

**Not fixed.** No fix was built, because each option risks more than the delay:

| option | defect |
| --- | --- |
| Pay without a claim | An edited row, or a second batch id, could pay twice. |
| Give a record's id work | All runs must derive the same id. |
| Store a record as a paid transfer | It costs a fee and enters statements, and clients of 0.3.0 would skip it. |
| A larger quota per wallet | It changes the ledger's rules, and only moves the limit. |

**Test.** `BatchClaimTest.batchIsPaidWhileTheQuotaOfRejectionsIsExhausted` is marked as expected to fail. Its mock nodes answer every record with `RATIONED`.

**What still uses the quota.** The empty part of a refused first run, and the marker of one in 65,536 rows of a batch whose id is a UUID. A funded wallet's own 16 per 63 blocks cover about a million rows.
