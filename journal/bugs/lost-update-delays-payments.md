# Payments wait for up to a day after an update is lost everywhere

**Status:** fixed in format 4 by the [id horizon](../id-horizon.md). A ledger that was upgraded keeps the margin of a day for the ids of its earlier formats.

**Found by** an independent tester of the core's fixes, who flipped one bit in the operator's archive and wiped the three members.

**How it shows.** New payments and withdrawals get `UNAVAILABLE` until a day after the lost update's time. Credits and reads go on, and the ledger is `degraded`.

**Cause.** The lost update was the only record of its ids. A version 7 id states its time by the client's clock, which may be a day ahead.

**Why format 3 could not fix it.** A node cannot tell a new id from one that a client with such a clock used in the lost update. A shorter margin [could pay that id twice](history-gap-refuses-all-payments.md), so none was built.

**Test.** `ForgottenIdTest.newIdIsAdmittedOnTheDayOfALostUpdate` failed in format 3.
