# A repair repeated a final capture, and left its hold open

**Status:** fixed in format 5.

**Found by** a tester, from reading.

**How it showed.** The payee could capture the rest of the hold, the payer's money stayed reserved, and the gateway would answer an unchanged repeat with 409.

**Cause.** The peer's copy of the credit is all that a repair has, and it did not say that the capture was final.

**Fix.** The credit has `endsGrant`, and its repeat removes the grant.

**Cost.** Two bytes in such a credit, and the destination's members learn that it was final. A capture of format 4 is repeated as before.

**Test.** `GrantTest.repairEndsTheHoldOfALostFinalCapture`.
