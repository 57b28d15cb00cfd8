# A new ledger never forms if a drawn member is gone

**Status:** fixed.

**How it showed.** An independent tester of the operator tools killed one of 5 operators, and let a sixth join. The ledger stayed `forming`, with its stake locked.

**Cause.** A first epoch needed every member's acceptance, and without a candidate the chain kept the dead member.

**Fix.** After 3 blocks a majority suffices if no candidate exists. The ledger then treats the rest as any absent members. Nodes repeat their acceptance while the ledger
forms, and the repeat carries this effect. It had none before, so no old block holds one, and all replay unchanged without a new block version.
`operator status` exits with 1 while a ledger forms, and names the missing members.

**Test.** `EpochTest.formsWithAMajorityIfNoCandidateCanReplaceTheRest`; `repeatedAcceptancesFormNoLedgerWhileCandidatesExist` guards the condition.
`OperatorRepeatIT.statusFailsWhileALedgerIsForming`.

**Cost.** An older release cannot replay a block with such a repeat. With a majority down and no candidate, the ledger still waits.
