# Open: the gateway cannot compare a capture's `is_final`

**Found by** the gateway's review, and a tester's reading of the repair.

**How it showed.** The repeat of a final capture without `is_final` gets 200 and not 409. After a declared base has voided the hold's end, the unchanged repeat of a final capture gets 409. No money moves in either case.

**Cause.** A debit does not record the flag, and the id's derivation cannot change.

**Fix.** None. The 409 now says that the capture has applied, and not to capture again. A fix needs a ledger result that records the flag, and that released SDKs never receive.

**Tests.** `GatewayIT.twoCopiesApplyEachKeyOnceAndExceedNoLimit`, as an expected failure.
