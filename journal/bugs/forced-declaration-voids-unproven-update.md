# A forced declaration voids a payment that the operator holds without its certificate

**Status:** open

## How it shows

The script of [J7](j7-restored-members-late-operator.md), ported to `chain declare-lost`, on real processes: a payment completes, the operator is killed at once, and all three members are restored from earlier backups.
The operator returns with its disk. The ledger waits, and `declare-lost` refuses with "can lose completed payments". With `--force`, the payment was void in 3 of 7 runs, and the operator logged a rollback of exactly its last update.
With a second between the payment and the kill, it survived in 4 of 4 runs.

## Cause

The members' disks make a commit durable, so the leader answers before its certificate is on disk. That write waits for the next sync, or for up to 1 s (`RocksStore.WRITE_DELAY_MS`).
The base of a declaration follows certificates and the members' intact reports. The operator does not report, so an update that it holds without a proof does not count.

## Why it is not fixed

It was found after the release's last change of the protocol.

| option | verdict |
| --- | --- |
| Write the certificate sooner | Narrows the window, and does not close it |
| Answer only after a sync of the certificate | One more sync in each commit. A destination also credits from [direct prevotes](../echo-latency.md), before the source's leader has a certificate |
| Let a forced declaration extend the base by the operator's valid, unproven updates | Closes it, and is not built. It needs a new rule of the chain, under which a dishonest operator must gain nothing |

No fix can cover a commit under another leader that the operator [never received](two-unproven-logs.md), so this declaration will still need `--force`.

## Test

`NecessaryWaitTest.forcedDeclarationKeepsAnUpdateThatTheOperatorHoldsWithoutItsCertificate` is marked as expected to fail.
