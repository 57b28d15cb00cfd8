# A ledger stalls if its last copy is a snapshot from after an unrecorded handover

**Status:** open. It is what remains of [the loss of a newcomer's copy](bug-newcomer-copy-is-rolled-back.md).

## How it shows

The developer of that fix found it in the simulator. A handover commits while the chain is down. A newcomer starts after it, from a snapshot of the next
epoch. Before it has backfilled the handover, every other node that holds the handover loses its disk. The recovering members wait for the newcomer's
updates, which it does not have, and the ledger stays stalled. Nothing is rolled back unless an administrator lists the newcomer in `lost_operators`.

## Why it stays open

The chain needs the handover's header to record where one epoch ends and the next one starts, and no node holds it. The updates between the backups and the
snapshot are gone too, so no rule could restore the wallets' histories. Resuming from the snapshot's balances would take a new transaction and epochs with an
unknown end. That was not attempted.

## Test

`RotationRecoveryTest.ledgerResumesFromANewcomersSnapshotAlone` is marked as expected to fail.
