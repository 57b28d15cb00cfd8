# Lying and lagging members hid a rejected slot, so an edited row was paid twice (J4)

**Status:** fixed.

**Found by** an earlier review ([replication-review.md](../replication-review.md)). It was shown against a mock network only.

**How it showed.** A row was rejected and then paid at a deeper slot. A dishonest minority and a lagging member stated that the rejected slot was unused, so a run with that row edited did not find its payment.

**Cause.** An absence names a chain height, and so says nothing about the updates of the current block.

**Fix.** A run takes the height of a linearizable read, and asks a member for absences only after that member has signed a `Commit` at that height. Every majority then has an honest member that holds the update.
This needs neither the next block, which the review had assumed, nor a new statement. The two statements are ordered only by the connection, so without TLS an attacker on the path could still replay an absence.

**Tests.** `LegacyBatchTest.liarAndLaggingMemberHideNoRejectedSlot` paid twice before the fix. `sdk-typescript/test/statements.test.ts` has "a liar and a member that lacks".

**Cost.** One more poll of the members per run: up to 250 ms in Java, and usually 100 ms in TypeScript.
