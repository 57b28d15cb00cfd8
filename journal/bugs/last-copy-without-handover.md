# A ledger stalled if its last copy was a snapshot from after an unrecorded handover

**Status:** fixed. It was what remained of [the loss of a newcomer's copy](newcomer-copy-is-rolled-back.md).

## How it showed

The developer of that fix found it in the simulator. A handover commits while the chain is down. A newcomer starts after it, from a snapshot of the next
epoch. Before it has backfilled the handover, every other node that holds the handover loses its disk. The recovering members waited for the newcomer's
updates, which it did not have, and the ledger stayed stalled.

## Cause

- The chain needs the handover's certificate to end the epoch, and the snapshot had skipped it.
- A restored member that is only a few updates behind never asked for a snapshot, although no node had those updates.

## Fix

- A node stores the newest handover's certificate beside its log, submits it from there, and sends it ahead of a snapshot while the chain lacks it.
  A replica accepts a snapshot of a pending epoch only once it has stored that certificate. This alone left the ledger stalled.
- A replica downloads a snapshot if its head stays below a certificate for 3 blocks after a peer that is ahead answered without updates.
  The snapshot is verified against a certificate as usual, so it rolls nothing back.

## Cost

One row per ledger in the new table `HANDOVER`, which earlier releases do not read. No message changed. A peer of 0.3.0 does not send the certificate, so its snapshot of a pending
epoch may be refused until a block records the handover.

The balances are whole, but updates of which every copy was lost stay a gap in the history. For a day the ledger refuses every new id, which the gap may hold, and afterwards
[some ids](history-gap-refuses-derived-ids.md).

## Test

`RotationRecoveryTest.ledgerResumesFromANewcomersSnapshotAlone`. It was not run on real processes.
