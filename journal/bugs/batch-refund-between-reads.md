# A repeated batch was refused for a balance that it had

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A wallet held exactly a batch's total, and a repeat began between a row's debit and its refund. Both SDKs refused the batch with the balance from before the refund.
The page then deleted the stored batch, and a valid row stayed unpaid.

**Cause.** The review reads the balance, and then follows each slot to its final status. A debit that was refunded in between counted as spent and as unpaid.
With `reviewedHeight`, TypeScript also required the amounts of failed rows that the run would not retry.

**Fix.** If the first balance is too low, both SDKs read the entries after it and take the highest balance. The current balance alone would count a concurrent run's debit of an open row twice.
TypeScript ends the rows that it will not retry before it checks the balance. The tester's scenario now pays both valid rows, in the page and on the command line.

**Tests.** These failed before the fix: `BatchTest.balanceIncludesARefundThatArrivesWhileTheSlotsAreRead`, and in `sdk-typescript/test/batches.test.ts`
"the balance includes a refund that arrives while the slots are read" and "with reviewedHeight, the balance need not cover a row that is not retried".

**Cost.** One more read before a refusal for the balance.
