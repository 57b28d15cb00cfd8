# A long backlog gets a member with a slow disk accused

**Status:** fixed. Shown only in the simulator.

**Found by** the author of [flow control](../flow-control.md), with a larger version of an existing test, and by the random seeds 73001448, 81000000 and 81000115, the last two with `-Dsimulator.phaseRatio=1`.

**How it showed.** 21 ledgers each deliver over half an update of credits to one with 3 members. An entry takes 10 to 17 ms, and one member's syncs 1.6 s. The others accused that member of `MISSING_VOTES`, although it ran. It then had to prove its presence on the chain, or lose its seat.
In seed 73001448 all ledgers are overloaded, and a probe waits behind several executions of 300 to 600 ms.

**Cause.** A probe's timeout was 8 times the median round trip to the participants. The median omits one slow member, but a quorum of 3 needs its answer.

**Failed attempts.** We first blamed the overlap of a full commit window. No overlap of a minimal window, or after a commit of over 1 s, fixed it for 8 ledgers. Removing the overlap cost 12% of the rate under overload, and 18% beside a member at half speed, and was not kept.

**Fix.** The timeout also covers 8 round trips to the slowest member that a vote threshold cannot omit, within the same limit of 8 failover timeouts. A dishonest member gains nothing by that, since it could answer the probe instead. A closed connection counts at once, as before.

**What remains.** A round trip is measured at each heartbeat, so a member that is blocked suddenly for over a failover timeout is still accused, as one that pauses is.

**Test.** `OverloadScenariosTest.longBacklogAccusesNoMemberWithASlowDisk`.
