# After a repair, an edited split pays its new rows

**Status:** open, fixed in part.

**Found by** the developer of [the fix for repaired splits](repaired-split-expires.md). It was shown only on the fake ledger.

**How it shows.** A repeat with other rows should fail with a conflict. After a repair, `sendSplit` paid the replacement of a paid recipient, and a gateway's split paid an appended row. An unchanged repeat is safe.

**Cause.** A repair repeats rows without their request, which alone lists them.

**Fix.** In both SDKs, a `sendSplit` that finds a used slot without a part reads the history, as a batch does, and so finds a removed recipient. Only such a repeat pays for that read.

**Still open.**

- An edit that keeps none of the repeated recipients looks like a new split. Only a read of the whole history before every split of a once repaired ledger would find it.
- An appended row of a gateway's split looks like a void one. Refusing both would leave a partly paid split that no repeat can finish. The credits would have to carry a hash of the rows.

**Tests.** `SplitTest.replacedRecipientConflictsAfterARepair`, and a case of `interruptions.test.ts`. `SplitTest.appendedRowConflictsAfterARepair` and `replacementOfEveryRecipientConflictsAfterARepair` are marked as expected to fail.
