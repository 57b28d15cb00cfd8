# A freeze loses a completed payment when members are restored and the operator is late (J7)

**Status:** fixed among honest nodes. The case with lying members has [its own entry](liars-with-late-members.md). Since format 4 the ledger waits for a declaration, which [can void the last update](forced-declaration-voids-unproven-update.md).

## How it showed

[The takeover design](../takeover-base.md) listed it as a limit, and an independent tester of takeovers showed it on real processes.
The three members of a ledger are restored from backups while its operator is down for 9 blocks. The ledger resumed from the backups,
the operator deleted the only certified copy of a payment with an `info` line, and every node reported `serving`.

## Cause

- A member that lost its state counted as recovered without having heard the operator, or any peer that had lost its state too.
- It trusted `members - vote threshold + 1` intact members. That many hold every committed update between them, but neither a proof
  of it nor enough reports to carry it into the base.
- It compared heights, not hashes. On a fork it either reported that fork, or waited forever for a longer log that it could not append.
- The chain closed a window by timeout on any majority of reports, also if they were recovered ones or those of convicted members.

## Fix

- `StateRecovery` replaces the check. A member reports once it has caught up with a majority of intact members, or with every unconvicted
  participant. It compares certificates and hashes, leaves a fork that the intact members rule out, and waits if neither of two logs is ruled out.
- The chain defers a ledger while it has fewer than a majority of intact reports from unconvicted members and one is missing. Blocks already
  list their deferred ledgers, so old blocks replay unchanged and no format changed.
- A rollback of certified updates logs an error and copies them to a new table first. No command reads that table.
- `lost_operators`, in the node's and the chain's configuration, ends the wait for a node that is gone for good. Without it a ledger with one
  dead member and one lost disk out of 3 could never resume.

| option | verdict |
| --- | --- |
| Only wait for the operator | Loses the update if a restored peer has the last copy, or if the shortcut's intact members lag. |
| Count convicted members towards the chain's majority, as first proposed | Two convicted liars and one honest report then close the window while the holders are late. The honest majority suffices without them. |
| Drop a fork whenever all intact members conflict with it | The model found a loss: with 5 members, one intact member does not rule out a commit. |
| One override, carried in the report | A member reports once, so it cannot excuse a peer that dies after its report. |

## Tests

- `LostStateScenariosTest`, `AwaitedReportsTest` and `ReportSuppressionTest.paymentSurvivesConvictedLiarsAndLateMembers`.
- `tools/check_recovery.py` checks both rules exhaustively for 3 and 5 honest members, and finds a loss for each weakened variant.
  It models one update and one fork of it.
- Two older tests relied on a window that closes without a majority of intact reports. They now list the missing members as lost, and keep their
  assertions: `Format1MigrationTest.finishesEveryFreezeThatFormatOneBegan` and `ReportSuppressionTest.destinationMembersStoreTheDebitOfACreditThatTheyExecuted`.

## Cost

Availability. A vanished operator alone, or a dishonest minority alone, stalls nothing, because a majority of intact members reports.
Once fewer than a majority are intact, unconvicted and running, the ledger waits without limit for every participant. Examples that used to resume
by themselves: one dead member and one lost disk out of 3; a vanished operator and a majority of lost disks. A Byzantine participant can then
prolong the wait by claiming updates that it does not serve, until it is listed as lost. The ledger's other deadlines on the chain wait too.

Not covered: a disk rollback that no peer detects. Copies on newcomers and former participants needed [a second fix](newcomer-copy-is-rolled-back.md).
