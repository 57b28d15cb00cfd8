# An expired delegation read a wallet's outcomes

**Status:** fixed before the release of [session keys](../session-keys.md).

**Found by** a tester of that change, on real processes.

**How it showed.** The holder of a session key and an expired delegation signed a transfer with an old expiry and a guessed id. Nodes answered with that id's outcome, also for a later payment.
A batch's ids derive from its name, so that disclosed a whole payroll.

**Cause.** The ledger enforced the delegation's expiry only through the request's. A submission returns its id's outcome before that check, to any request whose signer is authorized.

**Fix.** A node answers `expired` to a delegation that its chain has passed, before any lookup. The SDK then repeats the wallet's own signature, which still gets the outcome.
An unexpired delegation can read such outcomes; it can also spend the balance.

**Test.** `SessionScenariosTest.expiredDelegationLearnsNothingAboutAnId`.
