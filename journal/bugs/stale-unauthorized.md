# A lagging member repeated an outdated `unauthorized`

**Status:** fixed

**Found by** a review of the code, and shown only in the simulator.

**How it showed.** A request was denied, the wallet then accepted its key, and a member that had missed both updates denied the resent request.

**Cause.** The member confirms a denial with a read whose nonce came from the signature alone, so the first denial's update satisfied it.

**Fix.** The nonce also depends on the node and its time.

**Test.** `CallScenariosTest.laggingMemberDoesNotRepeatADenialFromBeforeARotation` failed before the fix.

**Cost.** Concurrent copies of an unauthorized request no longer share one nonce.
