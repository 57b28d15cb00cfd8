# A successor's import stops after 32,768 rows that its predecessor imported

**Status:** fixed

## How it shows

An independent tester of the operator's tools found it on real processes. An operator imported 40,000 rows and resigned. Its successor imported the same file with 1,000 further rows.
The command exited with 1 near row 32,768 with `RATIONED`, and the new rows were not imported. On a quiet ledger, each repeat advanced by a few rows. Nothing is lost or applied twice.
The run also uses up the ledger's shared quota of rejections and key changes.

## Cause

Only the predecessor's key can read the outcomes of its enrollments. So `CustomerImport` skips such a row by sending its `Enroll` and taking the `ALREADY_OPEN` rejection.
`Quotas.FREE_RESULTS` allows 32,768 rejections, and the quota returns at one per block or transfer.

## Fix

In format 4, the `ALREADY_OPEN` rejection of an `Enroll` uses no quota. Only the ledger's current operator can get it. That operator earns the fees, so it could already store any number of results for nothing.
The earlier objection, that members of 0.3.0 check the rule, does not apply: they cannot execute format 4, and stored updates keep the old rule.

| rejected option | reason |
| --- | --- |
| Skip every wallet that `isWalletOpen` reports | A wallet that a deposit or its owner opened is not yet enrolled, so its balance would be left out without an error |
| Take `RATIONED` for `ALREADY_OPEN` | It is one node's unproven answer, and also stands for other rejections |
| A call that tells whether a wallet is enrolled | It would save one stored rejection per row, for a new call and proof |

## Tests

`QuotasTest.repeatedEnrollmentsOfTheOperatorUseNoQuota` exceeds the quota, and does so again after others have used it up. It replaces an expected failure that allowed no rejection at all.
`OperatorRepeatIT.successorSkipsAnImportedRow` checks that a successor's import gets exactly that rejection.
