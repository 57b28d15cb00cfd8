# A UUID that is a gateway split's key and the id of an SDK's split pays twice

**Status:** open.

**Found by** an independent tester of [the fix for UUID keys](derived-id-pays-after-uuid-key.md), on real processes.

**How it shows.** `POST /splits` with the key K, and `sendSplit` with the id K, both pay, in either order and without a fault. Java's `submitSplit(K)` and the gateway conflict, but both pay after a repair has voided the first one's outcome.

**Cause.** Aliases relate request ids. `sendSplit` is a batch, which never uses K, but ids of parts that derive from it. A repair repeats only rows, whose ids derive from K or from the gateway's id.

**Not built.** The gateway could name the batch's first part in its precondition, and that part could name the aliases of K. That covers no repair, after which each sender would have to read the other's row ids too.

**Test.** `GatewayIdTest.splitIsNotPaidAgainUnderTheGatewaysKey` is expected to fail.
