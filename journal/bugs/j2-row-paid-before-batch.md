# A row that was paid outside its batch over 5 days earlier is paid again (J2)

**Status:** a limit before the first run; see [the argument](#why-it-is-a-limit). Fixed after a refused run.

**Found by** an earlier review of batches ([batch-identity.md](../batch-identity.md)).

**How it showed.** A run was refused for its balance, a row was paid by hand, and the repeat paid it again a week later. Likewise, the refusal of a similar row lapsed after 5 days, so a job that retried daily paid it in the end.

**Cause.** The 5 days count back from the first record of the batch, and a refused run left none.

**Fix.** In both SDKs, a run that is refused for its balance or by its review commits a release record if the batch has none. It moves no money, and is no history entry.

**What is open.** A payment more than 5 days before the first such run. No fix is possible: the ledger then holds the same entries as for last week's payroll, which must not stop this week's.
A dry run does not date a batch either; [an invalid file](invalid-file-leaves-batch-undated.md) does. The review lists an equal older payment.

**Failed attempt.** The ids of a named batch differ from those of single payments, so a Java prototype asked for a confirmation at any age if the newest payment of a row's recipient and amount was no named batch's.
It passed the test of this bug. But after a failed row of February had been paid by hand, it refused all of March's payroll, which an unattended job of 0.3.0 pays; `BatchEditTest.paymentBeforeTheFirstRunNeedsConfirmationForFiveDays` failed too.
A late payment of the last period's row and an early one of this period's can be the same entry. It ran against mock nodes only, and was not kept.

**Tests.** `BatchOverlapTest`: `runThatIsRefusedForItsBalanceDatesTheBatch` and `refusalOfASimilarRowDoesNotLapse` failed before the fix, as did their counterparts in `batches.test.ts`.
`rowThatWasPaidByHandSixDaysBeforeTheFirstRunIsNotPaidAgain` is marked as expected to fail.

**Cost.** One commit in the first refused run. Waiting no longer lifts a refusal; a confirmation does.

## Why it is a limit

Take a wallet whose only debit is 5 to R with the memo `salary`, six days ago, and a first run with that row under a new id. In one case the debit was an advance of this row. In the other it was last week's wage.
The ledger, the file and the id are equal in both, so a client acts alike. It must pay in the second, or no recurring payroll runs unattended; a confirmation that every run needs is given blindly, and protects nothing.
Any other number of days moves the boundary and keeps both cases.

**What is guaranteed.** The review names the newest equal debit of any age before a row is sent, and refuses one from 5 days before the first run onwards. A refused run now dates the batch with an empty [part](../batch-parts.md).

**Tests.** `BatchOverlapTest.equalPaymentOfAnyAgeIsNamedBeforeTheRowIsPaid` replaces the expected failure. `BatchEditTest.paymentBeforeTheFirstRunNeedsConfirmationForFiveDays` has the boundary.

## Independent check

**Accepted.** The two cases have equal inputs and need opposite results. The one other signal, whether the earlier debit belonged to a batch, was tried above and refuses a correct payroll.
