# A freeze loses a completed payment that only a newcomer or a former participant holds

**Status:** fixed. A copy that lacked the handover [stalled the ledger](last-copy-without-handover.md).

## How it showed

An independent tester of recorded histories showed it on real processes, after the fix of [J7](j7-restored-members-late-operator.md).
A handover and a payment commit while the chain is down. Every old participant that holds them is restored from a backup, and the newcomer keeps its disk.
The ledger resumed without the payment. With empty disks instead of backups it stalled although every node ran.

The simulator showed a second case. A member that leaves goes on copying the next epoch's updates until a block records the handover, so it too can hold the last copy.

## Cause

- A member that lost its state waited only for the participants of the frozen epoch.
- A node offered the chain only its newest certificate and its session's proof. A newcomer has no session of the ending epoch, so it stopped
  submitting the handover once the next epoch had committed an update.
- No replica fetched from the newcomers of a cancelled epoch.

## Fix

- Without an intact majority, `StateRecovery` also waits for the participants of every epoch that was open together with the frozen one. It asks for their
  newest certificate with an existing request, which a node answers from its store also after it has left the ledger.
- A node that left in block `b` never executed an update of chain height `b` or later. A certificate of such an update therefore ends the wait for it,
  and a member that was replaced because it died does not delay the later recoveries of the epoch.
- `CertificateSubmitter` looks the handover up in the log. `LedgerEpochs.listHolders` includes cancelled epochs, last.

No message and no stored format changed.

## Tests

- `RotationRecoveryTest`. The tester's script passes with backups, with empty disks and with a late newcomer.
- `tools/check_recovery.py` has a node outside the epoch, and finds a loss if members do not wait for it. It does not model which nodes those are.
- An experiment ran 400 seeds without Byzantine nodes and without the early healing of `FaultModel.isReportWindowAtRisk`. Each wiped up to a majority of a quorum's
  disks amid 2 to 13 other faults and a resignation. None lost a committed update. Three stalled: two on [unproven logs](two-unproven-logs.md), and one on
  [a base without a copy](base-without-a-copy.md). The simulator therefore keeps its restriction.

## Cost

Once fewer than a majority of the members are intact, a ledger also waits without limit for a dead newcomer, or for a dead node that left after the
members' newest certificate, until `lost_operators` lists it. With an intact majority nothing waits.
