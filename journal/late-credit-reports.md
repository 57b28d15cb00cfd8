# Credits that a tester's checker reported as late

**Result:** the reports come from the timers' floors with 1 s blocks. No bug of the product was found, and they need no partition.

## The reports

An independent tester's checker flags a credit that follows its debit by over 3 blocks, if over 4 blocks of the wait show neither ledger as `stalled`.
Two runs with 1 s blocks had flagged about 50 each. Their records were lost, so nine later records of the same load script were examined, and one new run with 10 s blocks.

Instead of the displayed health, the analysis used the times of each ledger's entries and headers. A **pause** is over 2.5 s without a commit. A credit's **live wait** is the longest
part of its wait in which neither ledger paused.

| blocks | runs | credits | flagged | flagged without a pause | longest live wait |
| --- | --- | --- | --- | --- | --- |
| 1 s | 9 | 38,121 | 676 | 0 | 4.5 s |
| 10 s | 1, with 43 faults in 480 s, two at a time | 16,741 | 0 | 0 | 15.4 s |

## Cause

- In every flagged wait a ledger had stopped committing, typically with too many members down. A ledger is shown as `stalled` only after `Timeouts.getActivityMicros`, which is at least 4 s,
  and as `degraded` until then. With 1 s blocks, one pause uses up the checker's allowance of 4 blocks.
- Six of the nine runs had no partition among their faults, and 230 of the reports. [The partition case](bugs/j23-deadline-across-partition.md) is therefore not their cause.
- With 1 s blocks, 65 credits had a live wait of 3.0 to 4.5 s. Those that were inspected had a restart or another fault nearby, or came as the load ended. They exceed 3 blocks, but not 3 blocks plus the 4 s floor for
  replacing a leader. The records have no finer times than the entries, so a pause under 2.5 s counts as live. They were not traced one by one.
- With 10 s blocks, 187 credits took over 3 blocks from their debit, up to 64 s, while a ledger paused. None had a live wait of over 2 blocks. The two longest, 9.8 and 15.4 s, were debited as
  the destination's operator got SIGTERM. That fits a lost push, which the members' notices replace within a block; the messages were not recorded.

## A false report

The new run also reported one completed payment as lost. Its first call had ended as `unknown` and was never applied, the script then used the id for another payment, and a status query
correctly returned that one's result. The checker compared it with the first payment's recipient.
