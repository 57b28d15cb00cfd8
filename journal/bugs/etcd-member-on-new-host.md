# The manual's steps for an etcd member at another address could not work

**Status:** fixed in the manual. **Found by** a tester, on real processes.

**How it showed.** The manual said to set `initial-cluster` if the replacement's address had changed. That member exited, and its peers logged that its certificate names the former host. With the former name it joined.

**Cause.** `genesis` issues each member's certificate for its name, and discards the authority's key.

**Fix.** The manual now says that the new host takes the lost member's name and ports, as the chain's replacement does. A command that issues further certificates would be a new feature, and would keep a key that can write to the journal; it was not built.

**Test.** None for the wording. The tester's control run followed the corrected steps.
