# A successor's import stops after 32,768 rows that its predecessor imported

**Status:** open.

## How it shows

An independent tester of the operator's tools found it on real processes. An operator imported 40,000 rows and resigned. Its successor imported the same file with 1,000 further rows.
The command exited with 1 near row 32,768 with `RATIONED`, and the new rows were not imported. On a quiet ledger, each repeat advanced by a few rows. Nothing is lost or applied twice.
The run also uses up the ledger's shared quota of rejections and key changes.

## Cause

Only the predecessor's key can read the outcomes of its enrollments. So `CustomerImport` skips such a row by sending its `Enroll` and taking the `ALREADY_OPEN` rejection.
`Quotas.FREE_RESULTS` allows 32,768 rejections, and the quota returns at one per block or transfer.

## Why it stays open

No fix was built. These were considered:

| Change | Objection |
| --- | --- |
| Skip every wallet that `isWalletOpen` reports | A wallet that a deposit or its owner opened is not yet enrolled, so its balance would be left out without an error |
| Take `RATIONED` for `ALREADY_OPEN` | It is one node's unproven answer, and also stands for other rejections |
| Exempt the operator's enrollments from the quota | It changes an admission rule that members of 0.3.0 check |
| Add a call that tells whether a wallet is enrolled | It is the likely fix, but needs a protocol change and a fallback for nodes of 0.3.0, and there was no time to test those |

A file that holds only the new rows avoids the bug.

## Test

`OperatorRepeatIT.successorSkipsAnImportedRowWithoutARejection` is marked as expected to fail. It shows the cause with one row, and does not exhaust the quota.
