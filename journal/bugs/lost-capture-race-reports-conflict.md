# A final capture that loses the race for its key reports a conflict

**Status:** fixed.

**Found by** a tester, once, on real processes.

**How it shows.** `hold capture --final` and a gateway send the same capture under one key. It is paid once, but the command exits with 1 and "different content".

**Cause.** The gateway's capture ended the hold after the command had resolved its id. The command looks for an ended hold's payee in the outcome of its own id, found none, and signed a capture to the payer.

**Fix.** `Grantee.findOutcome` also looks up the grantee's aliases.

**Test.** `GatewayIdTest.granteeFindsTheOutcomeOfAnAlias`.
