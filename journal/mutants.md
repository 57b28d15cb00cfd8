# Which tests find the simulator's mutants (J47)

On release 0.2, random seeds found 9 of 21 planted defects. Nobody had checked that other tests find the rest.

`tools/check_simulator_mutants.py --count 500` on `bc9423c` finds 10, each within the 300 seeds of `bin/test`. A seed replays only on its commit, so a late one such as 278 is luck.

| mutant | invariant | seed |
| --- | --- | --- |
| co-sign after a bare majority of votes | `Durability` | 31 |
| report without the lock | `Durability` | 78 |
| base ignores voted heads | `Durability` | 4 |
| close on any majority of reports | `Liveness` | 278 |
| sign again at a dropped height | `NoCrash` | 12 |
| vote with signatures unchecked | `CommittedUpdatesAreValid` | 115 |
| send signatures before their sync | `IntactDisksHaveNoAmnesia` | 3 |
| a majority removes a member that is present | `HonestMembersKeepTheirSeats` | 2 |
| each commit resets the stall timer | `Atomicity` | 22 |
| escalations are timed only while the operator is heard | `EscalatedCallsAreDecided` | 38 |

Each of the other 11 was put on the class path of the test classes nearest to it. Three survived those, and got a new test. Each test below failed with its mutant, and passes without.

| mutant | test |
| --- | --- |
| report with signatures unchecked | `SigningRulesTest.reportsOnlyWhenDueWithEverySignatureChecked` |
| invalid updates restart the signature checks | `ReportSuppressionTest.convictedOperatorAloneCannotPreventTheFreeze` |
| members keep no certificate of an executed delivery | `ReportSuppressionTest.destinationMembersStoreTheDebitOfACreditThatTheyExecuted` |
| each anchor resets the members' timer | `LivenessScenariosTest.staleAnchorsDoNotKeepALedgerFromPayingThePool` |
| members sign without limit past a certificate | `SigningRulesTest.signsAtMost32PastItsProofAnd64PastItsCertificate` |
| a history page does not count results | New: `ArchiveTest.historyPageCountsTheBytesOfResults` |
| an update of a later epoch blocks a conflicting one | New: `CancelledHandoverTest.prematureUpdateOfAPendingEpochBlocksNoUpdateOfTheCurrentOne` |
| the handshake omits a proposal after a handover | `RestoreScenariosTest.rollbackDuringARotationConvictsNobody` |
| a syncing member denies a wallet | New: `RestoreScenariosTest.restoredMemberDeniesNoWallet` |
| refunds count towards a channel's backlog | `HostileSourceTest.unacknowledgedRefundsDoNotBlockPayments` |
| a delivery may fill an update | `HostileSourceTest.refusesAProofPaddedWithAncestors` |

## A test for every mutant

The script has since grown to 53 mutants, and exited with 1 for each that the seeds missed. Finding the rest by seeds would need a coalition that adapts to what it observes, which was not built.
`TEST_CLASSES` now names a test class for every mutant, which the script runs if no seed catches it. Each class was run with its mutant on the class path, and failed. Three had to be tightened first:

| mutant | why it survived | now |
| --- | --- | --- |
| members keep no certificate of an executed delivery | A declaration now keeps the update without that certificate | The test also requires a destination's member to submit it |
| the handshake omits a proposal after a handover | The rollback was detected without that answer | The test also requires the answer |
| a relocation vacates a member that fits | The only test demoted the first seat | `CapacityTest.demotionOfOneMemberVacatesOnlyItsSeat` |
