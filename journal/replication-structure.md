# The structure of the replication core

## Problem

27 of the 37 classes of one package formed a cycle. The role was three nullable fields, a takeover's phase five scalars, and three classes
each synced and then sent from a closure that had to check its preconditions again. No consensus rule had a unit test, and three mutants of
signing rules passed the suite. Most defects that reviews found sat between two classes:

| kind | example | how it was missed |
| --- | --- | --- |
| One class resets what another waits for | An invalid proposal reloaded the state, which restarted the deferred checks, which the report waited for | The simulator sent one invalid update per attack, never a stream |
| A timer that the suspect can reset | Sparse heartbeats; one vote per 0.8 blocks; an old anchor per block | Each timer measured the time since some event, and no behavior produced that event without the progress that it stood for |
| A bound in one class, assumed larger in another | Members stored 64 updates, signed 32, and expected votes on all; pages counted bodies and carried results | The simulator had no size limits, and its leaders never ran ahead |
| State that is kept on one path only | A source's certificate was kept when it arrived as a message, but not inside an update | The path needs a silent operator at the destination during the source's freeze |

## Decision

`SigningRules` is the only writer of `EpochState`, and returns a `Ready`. `EpochSession.advanceRules` is the only code that stores it, syncs
and sends. Signatures are made when they are decided and released after the sync. No second check is needed, because whatever the node
decides later, such as a report, already accounts for them and is sent after them.

Timers now measure the age of the oldest unfinished work. Deferred checks belong to the log, and survive a reload.

## Shared signature checks stay

Each member checks only its share of the requests' signatures on the unanimous path. Timed on `efficiency.json` (3 members, 16 cores,
saturated, three alternating runs):

| | transfers/s | server CPU, µs |
| --- | --- | --- |
| Shared | 31,798; 36,089; 39,026 | 398; 358; 333 |
| Every member checks all | 30,967; 35,977; 34,734 | 427; 372; 386 |

The median gain is 7% of CPU, with overlapping ranges; the count of checks predicts 13%, and twice that with 5 members. They now cost the
rules one comparison, `getCheckedHeight`, so they were kept. The predicted base was deleted with the claims that it served.
