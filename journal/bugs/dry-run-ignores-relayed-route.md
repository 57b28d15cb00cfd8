# During a chain outage, polls of the members ignored a handover

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** After two members had left and the chain had stopped, `pay --dry-run` timed out, although `pay` completed. A payment with a chosen id had the same mistake.

**Cause.** The Java SDK took blocks from the nodes only while an ordinary call was retrying.

**Fix.** An undecided poll of the members counts as such a call.

**Tests.** `ClientOutageTest.pollOfTheMembersFollowsAHandoverWhileTheChainIsDown`.

**Cost.** None.
