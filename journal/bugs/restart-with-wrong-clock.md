# A member that restarts with a slow clock stalls its ledgers

**Status:** fixed for a minority of each quorum.

## How it showed

An independent tester of load and clocks restarted one member of 3 with its clock 4 hours behind, during a chain outage. Its ledgers committed nothing
until the chain returned. One minute was enough.

## Cause

Until it sees a new block, a node has only its host's clock, and holds every update that is over 30 s ahead of it. An operator with such a clock also took
the lead back, and stamped times that the members refused as stale.

## Fix

- A node without the chain's time signs a later time once a majority of the members has signed that time or a later one. One of them is honest.
- While its clock is over 30 s behind its log, it does not ask for the lead, and others are preferred.

| option | verdict |
| --- | --- |
| Store the offset to the chain's time | Useless here, as the host's clock changed during the restart. It fixes [another case](chain-clock-ahead-no-leader.md). |
| Take the time of the log's head | It is too old after an idle minute. |
| Set the clock from the majority's signatures | A dishonest leader could advance a quorum's clocks by 30 s per step, without limit. |

[A majority with slow clocks](majority-with-slow-clocks.md) still waits for the chain.

## Tests

`SlowClockTest`, which also checks that two signatures of 5 do not make a restarted member sign a future time.

## Cost

One more message delay per update at such a member, until the next block. It sends no prevote in time, so an isolated payment also waits for the leader's unanimity timeout, which reaches 1 s on an overloaded machine.
The tester's script gives each payment 1 s, and so failed in 2 of 15 runs at load averages of 140 to 250 on 32 cores. In the one whose logs were kept, every attempt logged `unanimity_timeout` while the ledgers were `serving`.
