# A request that was paid under 0.2 had no entry

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** After the upgrade, `wallet status --id` exited with 4 and `refund --id` with 1. The merchant does not know the payer that `--from` needs.

**Cause.** A request is looked up by its `RequestPayment` result, which 0.2 never wrote.

**Fix.** For an id that has no outcome and not the form of a request's, both SDKs take the earliest credit with that id, as 0.2 did, but only if that predates format 3. Anybody can choose the id of a newer credit.

**Test.** `MigrationIT.requireOldBusinessPayments` failed before the fix, and also checks that a new credit is not found. The tester's script passes. In TypeScript, "an id without a payer" in `repeats.test.ts` failed before the fix; it marks new entries as old ones, and uses no data of 0.2.

**Cost.** The status of an unused id takes one more query.
