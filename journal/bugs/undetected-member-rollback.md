# An honest member on an old disk signs twice if no answering peer shows it what it signed

**Status:** open. It is what remains of [the operator's rollback](undetected-rollback.md), whose developer found it.

**How it shows.** A member leads, and its proposal reaches only member 5, which goes down. Its disk is rolled back without `operator restore`. It restarts and votes for the next leader's update at that height.
Whoever holds both signatures can convict it. In the simulator no honest node paired them, so the test submits them. No committed payment is lost.
During a chain outage it [may also propose](restarts-beside-dead-member-leave-no-leader.md) at that height.

**What was tried.** A restarted node that signs nothing until every member has answered. With one member dead, each restart of another then cost a freeze, and during a chain outage it stopped the ledger.
That breaks the promises that a dead member adds no wait and that payments need no chain, on ordinary faults.

**Why no wait suffices.** A dishonest holder can answer without the signature, also to an operator. The old disk is a valid earlier state, so every input then equals that of an ordinary restart.
Only a node that never signs in an epoch older than its process is safe, and then no rolling restart works without the chain. `operator restore` marks the data as restored, and is safe.

**Test.** `UndetectedRollbackTest.memberOnAnUndetectedOldDiskIsNotConvicted` is marked as expected to fail.

**Independent review.** Not accepted as a limit. The entry names a safe rule. It costs rolling restarts without the chain, so this is a trade-off.
