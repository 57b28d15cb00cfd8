# After a permanent gap, the repeat of a completed payment was `unknown`

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Every copy of some old updates was lost. A later payment or withdrawal completed, and its repeat exited with 4, although `wallet status` found it. Nothing was paid twice.

**Cause.** A repeat asks for the outcome only after a member's absence statement omits the id. A member that lacks history signed no statement.

**Fix.** If its index has one of the ids, such a member signs a statement that lists none. That proves nothing, and makes every client ask for the outcomes.

**Failed attempts.** None.

**Test.** `UncommittedLookupTest.memberWithoutHistoryOmitsAUsedIdAndStatesNoAbsence` failed before the fix. The tester's script passes.

**Cost.** A client also asks for the outcomes of the unused ids in the same call.
