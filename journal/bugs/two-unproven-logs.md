# A ledger stalls if most disks are lost while two uncommitted logs conflict

**Status:** superseded. Nobody chooses between logs any more: a ledger whose majority lost its data waits for a [declaration](../endorsed-bases.md#declarations), which [names the conflict, and lets the administrator choose](../declared-base-selection.md#forks). The choice below remains a risk, which is why that declaration needs `--force`.

## How it shows

A developer's random seeds with a majority of wiped disks showed it. Leader changes leave two participants with conflicting updates, for which no lock or
certificate survives. The members that lost their disks log `recovery_waiting` for one of the two, although every node runs. An administrator ends the wait
by listing one of the two in `lost_operators`, at the risk of choosing the wrong one.

In seed 8100192 on `8939771`, the conflict arose after three of 5 disks were lost, when the lead returned to the operator. Neither log was committed, but the members do not know when they were signed.
Since [a later fix](restore-voids-payments.md), a leader that knows of such a loss proposes nothing, and a store that was moved aside can be one of the two logs.

## Why no fix is possible

With 5 members, either update may have been committed by its holder and the three that lost their disks, and acknowledged to a wallet. The surviving disks
are the same in both runs, so any choice loses a completed payment in one of them.

## Test

`LostStateScenariosTest.ledgerResumesBesideTwoUnprovenLogs` passes with that declaration.

## Independent check

**Accepted as a limit, not as a fix.** The surviving disks do not show which log was committed, so no automatic choice is safe. The ledger still waits for an administrator, and a forced declaration can void a completed payment. The README says both.
