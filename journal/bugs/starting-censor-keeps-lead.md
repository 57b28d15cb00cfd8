# A censor that claims to be starting keeps the lead

**Status:** fixed. Shown only in the simulator, since no behavior of the lab forges a heartbeat.

**Found by** the simulator's seed 41004913 on release 0.4.0. It was first taken for [J22](j22-successive-dishonest-leaders.md), because both ledgers had dishonest operators.

**How it showed.** An operator committed updates, and omitted a refund that both honest members held from 13.8 s on. Their timers called it overdue at 20.8 s, but they suspected the leader only at 34.4 s. The transfer missed P2's deadline.

**Cause.** During its own start-up, a member suspects no operator of view 0 whose heartbeat has `canLead=false`. That time is 20 s, or 10 failover timeouts, and 34.4 s in this seed. The heartbeat was believed although the operator proposed.

**Fix.** While the epoch commits, overdue work leads to a suspicion whatever the heartbeat says. With that change the seed passes on 0.4.0.

**Not kept.** The first fix ended the wait at the operator's first proposal or beacon. That also changed the timeouts of honest start-ups, which this bug does not need.
It gave seed 234 of `RandomSeedsTest` another course, in which a transfer was late. By its trace that was [late signatures](late-transfer-in-random-seeds.md): one member of 3 was down, and another voted every 7.7 s and withheld its accusation.

**Cost.** None known: a leader that neglects work loses the lead as at any later time.

**Looked for elsewhere.** The other wait of the start-up, for members that have sent no heartbeat, depends on no claim. It delays a stall accusation, and no suspicion.

**Test.** `TransferDeadlineTest.censorThatClaimsToBeStartingLosesTheLeadAfterTheProgressTimeout`. Its censor also acknowledges no heartbeat: one that did was deposed after 1.5 blocks, which hid the bug.
