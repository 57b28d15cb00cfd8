# The independent check of 0.4.0

A tester that wrote none of the product ran [the black-box checker](../docs/promises.md#the-black-box-checker) on real processes:
`bin/promise-check --minutes 5`, at 50 operations a second. Each run starts with a one-way partition and an overload, and then has each of 11 kinds of round once.
The machine was shared, at a load average of 30 to 180 on 32 cores.

## Runs

| # | commit | seed | operators, block | cores | requests | faults | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `944fe3c1` or just after | 169860992 | 10, 3 s | 2 to 14, shared | 32,487 | 33 | A defect of the checker |
| 2 | `d537a3c8` | 465163582 | 10, 2 s | 2 to 14, shared | 21,086 | 31 | One round missed the recovery deadline |
| 3 | `a886046a`, the last change of code | 738368097 | 12, 3 s | 12 or more | 26,630 | 33 | No violation |
| 4 | `a886046a` | 350430729 | 10, 2 s | 12 | 19,516 | 23, in 8 of the 11 rounds | A ledger stayed frozen; a late read |

No run showed a loss or a wrong answer. Run 3 also had 15,557 reads, 36,191 feed events, 56 statements, 1,554 proofs of earnings,
1,656 payments under grants and holds, 315 splits, 24 freezes and 8 vacancies. The slot fees matched the checker's model in runs 1 to 3.

## Violations

**Run 4: a freeze that only a declaration ends.** Operators 0, 1 and 5 got corrupted disks at once, which was a minority of every quorum.
Ledger 1 had the members 0, 3, 4, 5 and 6. It froze, and logged `freeze_waiting` for members 0 and 5 and witnesses 0, 1, 5 and 9. Operator 9's disk had been rolled back two minutes earlier.
The three intact members and the operator ran, and the ledger was still frozen 41 blocks later, when the run gave up with 276 requests undecided.
This is the [designed wait](../docs/protocol-freeze.md#what-a-freeze-waits-for) of `NecessaryWaitTest.smallNetworkWaitsForWitnessesThatLostTheirStateUntilADeclaration`.
So an intact majority of members does not suffice in a small network. The checker draws such rounds and declares nobody lost, so its long form can fail this way.
A restart of every process did not end the wait. `chain declare-lost --ledger 1 0 5` did, without `--force`. The final histories, of 33,759 entries, then passed every check against the record:
each undecided request had applied whole or not at all. The final feeds, earnings and ledger totals of this run were not read.

**Run 4: 3.5 s without a read during a one-way partition,** against a limit of 2 s. The failover itself cost 1.6 s. Nine seconds later the checker verified no read of any ledger
for 2.7 s, while that ledger's headers went on at most 0.7 s apart and its nodes logged no leader change. So the checker's own process was behind.

**Run 2: 8 ledgers were down for 17 to 27 blocks,** against a limit of 15, all after one round that rolled back two disks just after a restart of everything.
The two nodes needed over 20 s to start, and logged events of up to 2.6 s and syncs of up to 3.6 s. Each new epoch then stalled on a lagging member, one ledger's five times.
The machine's CPU pressure was 55 to 70%, and two minutes later all 11 servers were seen confined to 2 cores. Starvation is the likely cause; no control run confirms it.
A repeat of the seed drew other rounds, and was stopped without a verdict for run 3.

**Run 1: 22 refunds without an origin in statements.** The product was right: the checker derived a version 8 id from a version 7 parent.

## Changes to the checker

- Eight checks cover the feed, statements and earnings. Eighteen planted defects show that each can fail.
- A session signed its deposits before it had read a block, so they were expired on a chain above block 60.
- The test that rolls back every disk failed after a freeze, because its follower was on the replaced branch and knew no later epoch. It now reads with a new one, and asserts the same.

## Not checked from outside under faults

The gateway, fee changes, batches as parts, nonces, revoked and ledger-wide view keys, the etcd journal, and a statement's `request` where it must be present have only their authors' tests.
Nothing in `bin/test` checks the brief's 400 operators and 20,000 transfers a second, or its failures at that scale; those are [measurements](../docs/performance.md).
