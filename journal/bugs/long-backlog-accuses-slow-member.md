# A long backlog gets a member with a slow disk accused

**Status:** open. Shown only in the simulator.

**Found by** the author of [flow control](../flow-control.md), with a larger version of an existing test.

**How it shows.** 21 ledgers each deliver over half an update of credits to one with 3 members. An entry takes 10 to 17 ms, and one member's syncs 1.6 s. The others accuse that member of `MISSING_VOTES`, although it runs. It must then prove its presence on the chain, or lose its seat.

**Cause.** The leader lets an update overlap a full commit window while commits are prompt, which lengthens that member's queue. Without any overlap, nobody is accused.

**Tried.** No overlap of a minimal window, or after a commit of over 1 s, fixes it for 8 ledgers. Removing the overlap costs 12% of the rate under overload, and 18% beside a member at half speed, and was not kept.

**Test.** `OverloadScenariosTest.longBacklogAccusesNoMemberWithASlowDisk` is expected to fail.
