# The loss of every copy of an update after the newest snapshot stalls the ledger

**Status:** fixed. The chain's administrator [declares a lower base](../lower-base.md), the update before the damaged one. Later local payments are void, as the command says.

**Found by** an independent tester of the storage fixes. A developer repeated it.

**How it shows.** One byte of a recent update is zeroed in the running operator's archive, and all members lose their disks. They stop below that update, and log `recovery_waiting`. No balance can be read.
Restarting the operator and removing its store does not help.

**Cause.** The only state after that update is in the operator's memory, at its head. By then the head is a proposal that cannot commit, so its snapshot gets no certificate.
The operator has also sent its newest certificate, so no base can be below the damage.

**Why the operator's state is not used.** The options:

| Option | Objection |
| --- | --- |
| Snapshot the last certified state | A rollback replays from the stored snapshot, and so needs the lost update. Keeping an undo log for every uncommitted update changes the ledger's core, and there was no time to test that. |
| Accept the head's snapshot without a certificate | The operator alone would decide every balance. |
| Withhold certificates beyond the damage, as for a replaced store | The node sends them before it has read the damaged row. It would also only allow a resumption without completed payments. |

**Test.** `LoweredBaseTest.ledgerResumesBelowALostUpdateAboveEverySnapshot` damages the row instead of deleting it, so the operator moves its store aside as a real process does, and follows the runbook.
