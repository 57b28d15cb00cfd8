# Simulator findings

This entry describes the first release. Its seeds no longer replay; [generative-coalition.md](generative-coalition.md) continues it.

## Design

The node had never run when the simulator was ready, so the simulator had to be its first test and its fuzzer.

- **Checkers see the wire, not the nodes.** An update is saved once a majority of valid co-signatures has been sent. That is
  stricter than waiting for a certificate, and independent of the node's internals. Only the unanimous certificate changed it.
  A first version missed certificates that appeared only inside a delivery, and reported a credit without a debit.
- **Forks are crafted, not run as a twin node.** A twin on a copy of the store would trip the rollback handshake and
  reload a whole ledger. A copy of the ledger state and the ordinary update builder give a valid fork with its own
  spends.
- **Byzantine seats are granted lazily.** A global limit on Byzantine nodes would allow only one in a network with any
  quorum of 3, and never an operator with two accomplices.
- **Faults end late.** The timing assumption is enforced one block into a report window, and only if it is at risk.
  Ending faults sooner hides the mutants that close the window early.

## Holes in the product

| seen as | cause | fix |
| --- | --- | --- |
| `BoundedWork`, 17 of 1,500 seeds | A destination replica that lagged got a delivery with a gap and pulled at once. The source had dropped the acknowledged messages, so it sent the same gap. The loop ran at network speed. | One immediate pull per source and tick. |
| `Liveness`, 1 of 1,500 | A member of 3 withheld its votes and lost its seat. With no spare staked operator the same takeover seated it again as a last resort, or the next rotation did. The ledger went through 19 epochs and credited nothing. | A member that a takeover unseats is not drawn for 30 blocks. Unstaked operators come before it, and the most recently unseated comes last. The first fix lacked that order, and the seed failed again. |
| `Liveness`, about 1 of 1,000 | Every ranked candidate was convicted for acts on other ledgers, so nobody could claim. This needs a dishonest majority, but the ledger stayed frozen with an honest member alive. | The chain appends the remaining members once every candidate is convicted. Doing it when the window closes was tried first; convictions also land afterwards. |
| `HealthyOperatorsAreNeverDeposed`, 1 of 600 | Escalation timers restarted only at the next heartbeat after a change of operator. The honest successor of a censor was accused 0.3 s into its epoch, and deposed. | The timers restart with each epoch, before they are read. |
| `Liveness`, 1 of 16,000 | A member on the losing fork, shorter than the base, had buffered the other fork's next update before the base was decided. It dropped each repeat as a duplicate, so it never rolled back, and a majority never held the base. | The link check precedes the duplicate check. |
| `Liveness`, 1 of 12,000 | A member froze with two Byzantine ones, which then withheld their reports and went on voting. The ledger served, but the frozen member endorsed nothing, so no rotation had a majority and it never voted again. | A member that has been frozen for 3 blocks with no takeover endorses rotations. |
| `IntactDisksHaveNoAmnesia`, 2 of 4,000 | With shared signature checks a member prevotes for a forged update, then drops it from its log. After a restart its peers showed it a prevote above its head, which looked like a rolled-back disk. | The epoch's record keeps the signed height when the update is dropped. Trusting any frozen log was rejected: a node can freeze after a rollback and before it detects it. |
| `Liveness`, seed 1107166 of 101,680 | A blameless takeover's reporters were all convicted, so the ranking held only the operator, which was dead. | Without an unconvicted revealer, the absent members rank last. |
| `Liveness`, seed 1207161 of 101,680 | The fix above that restarts escalation timers with each epoch was too broad. A censor's accomplice caused one rotation after another, so no timer reached a block. | The timers restart only when the operator changes. |
| `Liveness`, seed 2045391 of about 55,000 | All five members had lost their own ledgers, and a rotation needed one member to keep. So a member with amnesia stayed, although two staked candidates existed. | A rotation may keep none. |
| `Liveness`, seed 2071614 of 100,000 | Of a quorum of 3, one reporter died and the other was convicted for acts elsewhere. The live third member was unranked. The two earlier fixes each covered one instance of this. | One rule replaces both: the remaining members are appended once the ranked, unconvicted ones are a minority. |
| `BoundedWork`, seed 2083766 of 100,000 | No loop. With pacing off, 176 requests and the reads that had waited out an outage each got an update: 923 in 5 s, at a falling rate, with three attestations each. | The check was wrong. Each completed wallet call now exempts three messages of its block; a loop completes no calls, and meets the same limit. |

The false deposition passed every other invariant for 20,000 seeds, because the operator redeemed its stake. It was found
within a minute of adding a check that no fault-free operator is ever deposed.

Profiling the simulator also showed that each readiness check read and hashed the epoch's first header from storage.
Skipping that once the head is in the epoch was the one change between runs of 265 and 169 ms of CPU per seed, on a shared machine.

## Weak attacks

Several attacks first failed for the wrong reason: the honest node inside the wrapper undid them.

- It took its own fork for a rolled-back disk and stopped proposing.
- It relayed updates, accusations and honest reports across the partition that hid the head.
- It withheld its votes, but passed on locks that contained them.

The mutant that closes on a bare majority of agreeing reports survived 800 seeds, because other ledgers added the
certificates that they held. Half of the hidden-head attacks now cut every honest node off from the chain. The mutant that
ignores voted heads is harmless on the locked path alone, and was caught once the unanimous path existed.

## Two limits that the tests had given up

**Equivocation in the last twentieth of a block interval** cost 2.02 blocks plus the payment, and the test allowed 2.25. The
reports miss the next block, and a winner on the losing fork could not claim before the chain had decided the base.

| option | result |
| --- | --- |
| Report sooner | Narrows the interval and cannot close it |
| The winner discards its fork on the predicted outcome | Not built. A member that signs a second report can make that fork the base, and the winner may be its only honest holder |
| The winner claims on the endorsers' copies alone | Not built. It breaks the rule that a claimant holds the data |
| **The winner holds the base's updates beside its log** (`PredictedBase`) | Chosen. One transaction; the limit is 2 blocks again, on 36 runs that start 0.02 blocks before a block |

**A stopped member** cost the first payment the unanimity timeout, and the test allowed 180 ms in place of 50. The operator
now takes the locked path when the member's connection closes. A paused or unplugged member closes nothing and still costs
one timeout, which has its own test.
