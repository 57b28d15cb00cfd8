# Unlocking the web wallet paid a stored batch that had been paid by hand

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** The connection failed between a batch's confirmation and its first claim. Both rows were then paid with `wallet pay`. An unlock 6 days later paid them again, with no review or click.

**Cause.** A batch without a claim is dated by its current run, and debits over 5 days before that date needed no confirmation. The stored `reviewedSequence` only narrowed an approval.

**Fix.** In TypeScript, a debit with a row's recipient and amount after `reviewedSequence` needs confirmation at any age. The tester's scenario now stops the batch and pays nothing.
Java and the command line store no review. A new review after the stop is subject to [J2](j2-row-paid-before-batch.md).

**Test.** "a payment after reviewedSequence is refused at any age" in `sdk-typescript/test/batches.test.ts` failed before the fix.

**Cost.** A batch that the page of 0.3.0 stored has no `reviewedSequence`, which counts as 0. It stops for a new review if the wallet has ever paid an unpaid row's amount to its recipient.
