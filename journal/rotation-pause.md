# The pause when one conviction rotates 30 quorums

## Problem

Ledgers that rotate a convicted member out must not pause for more than 1 s. In `cascade-seats-small` the slowest
transfer between unaffected ledgers took 1.4 s, and in `cascade-seats` 1.8 to 2.6 s.

## Wrong guess: a wait in the protocol

The suspects were all around the handover: destinations that do not know the new epoch yet, the newcomer's MAC keys,
unanimity timeouts, and the SDK's epoch lookup. The simulator, where computing takes no time, showed no such wait. With
12 operators, one of them convicted, and 50 transfers a second among the others, 8 seeds per row:

| each node gets its blocks late by up to | slowest transfer, in steps of 10 ms |
| --- | --- |
| 0 or 100 ms | 30 ms |
| 300 ms | 30 to 100 ms |
| 900 ms | 30 to 210 ms |

Its wallets read epochs directly from the chain, so it says nothing about the SDK. Real processes did: the worst
transfers come a block before the first handover exists.

## Cause: every node does the same work in the same instant

These runs have 40 operators on 9 cores at 120 transfers a second, with the phases of `cascade-seats-small` shortened
to 15, 10 and 32 s. The servers then use 3.1 cores and the slowest transfer takes 60 ms. Every transfer above 250 ms
started within 0.7 s of one of two blocks.

| block | work | server CPU in that second, against the one before | slowest transfer |
| --- | --- | --- | --- |
| The conviction | 150 members draw, invite and endorse; 180 participants submit | 7.7 s against 4.8 | 893 ms |
| The registrations | 30 newcomers restore a snapshot and replay the log after it | 7.3 s against 4.7 | 510 ms |

The first is mostly code that runs for the first time. The JVMs loaded 2,023 classes in that second, most of them
lambdas and generated codecs, and their compilers took 2.0 s. That is about 70 ms per node, which a node with its own
machine would hardly notice. On shared cores all 40 bursts queue together, and a transfer needs up to 12 of those nodes.
In a profile no single part stood out: compilation 1.2 s, ranking candidates 0.3, generating codecs 0.2.

Both bursts also met a raised base load. The cheater's `double_vote` sends a vote on every update, which made all 30
ledgers take the locked path until their handovers: 4.8 cores in place of 3.1.

## Changes

| change | slowest unaffected transfer | server cores after the fault |
| --- | --- | --- |
| None (two runs, with class logging and with a profiler) | 893, 933 ms | 4.6, 4.7 |
| Each ledger starts its draw and its newcomer's download at its own offset | 175 ms | 4.6 |
| The same, and a convicted member's vote does not ask for the locked path | 149 ms | 4.2 |

These are single runs, so the last row shows a gain in CPU but not in latency.

**The offset** costs no block. A rotation cannot be registered before the next block, so the draw had 10 s and used the
first few milliseconds. Offsets stay below half a block, which leaves time for invitations that time out. A handover
can come up to half a block later, so a newcomer that needs more than the other half misses a block that it used to
reach. The offset is per ledger, not per node, so that a quorum's members still invite and endorse together.

**Ignoring the vote** is safe because the choice of path affects only speed. A member answers a vote so that a stuck
honest member does not name it as not voting. A convicted member is no longer counted on to be honest, and the others
still switch on the operator's request or after 3 ticks. Before its conviction a member can still force the locked path.

Both changes together, on the unchanged workloads with `--rate`, on 9 cores, old and new alternately. The checker passed
in every run. The figures are over unaffected transfers after the fault.

| operators, transfers/s | slowest, old | slowest, new | p99, old | p99, new |
| --- | --- | --- | --- | --- |
| 40, 120 | 755, 674, 862 ms | 147, 240, 294 ms | 252, 243, 268 ms | 39, 48, 120 ms |
| 100, 300 | 1,823 ms | 781 ms | 1,020 ms | 562 ms |
| 40, 1,000, cores nearly full | 1,749 ms | 1,036 ms | 887 ms | 568 ms |

The last row still misses the target, and in it 1 of the 30 handovers reached the chain a block later than the rest.
In the old run all 30 were in one block. 100 operators at 5,000/s need the whole machine and were not run again.

Not built:

- Generating all codecs at start would move a small part of the first burst, none of the second, and slow every start.
- Rehearsing a rotation at start, or in the AOT cache's training run, would not help the second burst either.

## A ledger that loses two of five members

It pauses for 5.6 to 7.1 blocks in `cascade-takeovers`, although its operator and three members are alive. In the
simulator, with an uncongested chain and the fault at ten offsets within a block:

| event | blocks after the fault |
| --- | --- |
| The first report | 0.9 to 1.1 |
| The chain holds the reports | 1.0 to 1.9 |
| The window closes | 4.0 to 4.9 |
| The claim, and a save in the new epoch | 5.0 to 5.9 |

The window is most of it, and the operator's presence cannot shorten it. Let the operator and members A and B be
Byzantine, C honest but cut off, and D and E honest and slow. A, B, D and E vote, so an update is saved that C never
sees. The operator, A, B and C then all name its parent. To the chain that is the same as two dead members and a live
operator, and only the report of D or E prevents the loss. This is the counterexample to closing on 3 agreeing reports
in [takeover-base.md](takeover-base.md), whose model already lets the operator sign anything. A signed statement of its
head would convict the operator afterwards, but the update would be lost. So the window is unchanged.

Two other savings are possible, and neither was built:

- The claim waits a block after the window, because the ranking's seed is unknown until then. A blameless operator ranks
  first whatever the seed, but the seed also draws its new quorum, which the claim must name. Letting the operator claim
  in the closing block needs another seed and a change to the chain's rules.
- Accusing after 7 ticks without heartbeats, in place of a block without a save, would gain about 0.3 blocks. It would
  also turn more short outages of two members into a freeze of five blocks.
