# A split without its void rows is reported as completed

**Status:** open for a split that was signed before format 5, and otherwise fixed.

**Found by** a tester of [the fix for edited splits](edited-split-pays-after-repair.md), on real processes.

**How it shows.** A split pays a remote and a local row. A repair repeats the remote row and voids the other. A request with the same key and only the remote row gets 200, where it got 409 before the repair. Its row is paid, and no money moves.

**Cause.** `SplitSender` compared the split's nonce only if a row was missing. A proof shows only whether its debit has a given nonce, so a row from before format 5, which has none, looked like one of other content.

**Fix.** A repair [marks](../../docs/ledger.md#nonces) each repeated row that has a nonce, in a way that its Merkle path proves. If a row is marked, the nonce must be that of the caller's rows.

| rejected option | reason |
| --- | --- |
| Always compare the nonce | The exact repeat of a paid split from before format 5 would conflict |
| Mark the rows without a nonce | Repairs of format 4 have marked none |
| Send the nonce with the outcome | Clients of 0.4.0 could not decode it, and a node could omit it |

**Cost.** A rule of format 5, and about two more results per repeated row. A split that was signed before format 5 has no record of its rows, so its shortened repeat still gets the status of the rows that it names.

**Tests.** `SplitTest`: `splitWithoutItsVoidRowsConflictsAfterARepair` and `repairedSplitOfAnEarlierFormatIsNoConflict`. `RequestNonceTest.rowThatARepairRepeatsHasTheNonceOfItsSplit`.
`SplitTest.splitOfAnEarlierFormatWithoutItsVoidRowsConflictsAfterARepair` is expected to fail.
