# Busy cores freeze ledgers without a fault

**Status:** fixed.

**Found by** a tester of release 0.4.0, with the scripts `idle-start-freezes` and `restart-on-two-cores-freezes`.

**How it showed.** `cluster up` of 24 operators with blocks of 2 s on 3 cores, without traffic, had 22 stalled ledgers and 28 frozen epochs after 90 s. Its nodes logged 308 accusations of absence and 464 leader changes.
After a restart of 8 nodes on 2 cores under 1,000 payments/s, nothing completed for 45 s. In 0.4.0 every ledger also froze then.

## Causes

1. **The warm-up took 44% of the CPU time.** Each node queued all 5,300 methods of the training run for its compiler, at the priority of its core thread. That pays only if a core is idle.
2. **`RunClock` did not see starvation.** It discounts a late timer. In the simulator, timers wait in one queue with the messages, so that covers a starved node. A real scheduler grants short slices, and the server's timers
   precede its queued frames. So they ran nearly on time on a node that had a twentieth of a core, and it blamed its peers.
3. Each suspicion, accusation and freeze then added repeated messages, rollbacks and code that had yet to be compiled.

## Fix

- Nodes of a host with more nodes than cores compile only what they run.
- `LoadMeter` reports the core thread's share of time in the kernel's run queue. Above a half, `RunClock` slows down in proportion, to a sixteenth at most, and with it every timer that suspects or accuses.
  Heartbeats, their timestamps and the policies that move the lead away from a slow machine keep their pace.

A peer cannot cause that wait: its messages make the thread run, and one helper thread takes only half of a core. An accusation still needs only a majority, so a starved operator or a starved spare member delays none.

| 24 operators on 3 cores; one run each | all serve after | frozen epochs |
| --- | --- | --- |
| Before | Over 90 s | 28 |
| No eager compilation | 35 s | 3 |
| And no preloading of classes and codecs | 34 s | 2 |
| No eager compilation, and no replay of the training's profiles; with and without preloading | 43 s; 55 s | 7; 20 |
| **No eager compilation, and the slower clock** | 31 s | 0, and no suspicion |
| The same on 2 cores | 42 s | 0, against 10 before |

After the restart of 8 nodes, 3,996 of 60,000 payments took over 30 s instead of 34,206, and none ended `unknown` instead of 4,631. Most of the nodes' calls then were the SDK's `get_absence`.
At 2,000/s, nothing froze either.

Ten nodes on 2 cores, with blocks of 2 s, logged 132 freezes and 250 leader changes through their start and 40 s of a flood of one ledger; with the fix, none and no accusation.
Two members were then paused during the flood, and their ledger had a new epoch after 6 s. Each is one run.

## Options that were not built

| option | why not |
| --- | --- |
| Slow the clock by the age of the oldest queued frame | A peer can lengthen its own queue at will |
| Scale the stall timeout by the round trips | They are stale while a queue grows, and absent at a start |
| Suppress a repeated message while its last copy is unread | The repeats followed from the suspicions. With the fix, no suspicion, accusation or stall notice is among a node's frequent messages |
| A lower priority for the baseline compiler | It also compiles the code that the traffic needs |

## Costs

A starved node detects a silent peer later, by the clock's factor, and so does a quorum whose majority needs that node's accusation. A closed connection still moves the lead at once.
The first payments of a dense cluster waited up to 10.5 s instead of 3.9 s, at 1,000/s on 2 cores, while the cluster was ready about 20 s sooner.
Three alternating runs of `benchmarks/measure efficiency --cores 16` on a quiet host completed 69,183, 81,567 and 84,575 transfers/s before, and 74,715, 85,894 and 76,726 after: no difference beyond their spread.
A kernel without scheduler statistics reports no wait, and a hypervisor's steal is not counted.

## Tests

`StarvedCoresTest`, `FailureDetectorTest.waitForACoreProlongsTheTimeoutUpToALimit`, `LoadMeterTest` and `JvmCommandTest.nodesOfADenseHostCompileOnlyWhatTheyCall`.
