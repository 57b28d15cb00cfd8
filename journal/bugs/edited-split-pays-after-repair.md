# After a repair, an edited split pays its new rows

**Status:** fixed.

**Found by** the developer of [the fix for repaired splits](repaired-split-expires.md). It was shown only on the fake ledger.

**How it shows.** A repeat with other rows should fail with a conflict. After a repair, `sendSplit` paid the replacement of a paid recipient, and a gateway's split paid an appended row. An unchanged repeat is safe.

**Cause.** A repair repeats rows without their request, which alone lists them.

**Fix.** The credits of a split of fixed content carry a hash of its rows as their [nonce](../../docs/ledger.md#nonces), which a repair saves beside each repeated debit. `submitSplit` sends void rows only if that hash is that of the caller's rows.

The row ids of a `sendSplit` derive from its recipients, so no lookup finds a replaced one. In both SDKs it reads the history, as a batch does, if its ledger has ever had a declared base.

| rejected option | reason |
| --- | --- |
| Read the history only after finding a used slot without a part | The first fix. It missed an edit that keeps no paid recipient |
| Read back only to the time of a version 7 id | Misses the debit if the first caller's clock was ahead |
| The repair saves an outcome under the part's id | Every credit would need that id, which the wallet may have used again |

**Cost.** 16 bytes per credit of a gateway's split. A `sendSplit` asks the members for a declared base once per block, and after one it reads the wallet's whole history. A split that was signed before format 5 and repaired in part fails with a conflict; its void rows must be paid under another id.

**Tests.** `SplitTest`: `appendedRowConflictsAfterARepair` and `replacementOfEveryRecipientConflictsAfterARepair`. `RequestNonceTest.rowThatARepairRepeatsHasTheNonceOfItsSplit`, and `interruptions.test.ts`.
