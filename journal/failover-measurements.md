# Measuring failover

## The report was too kind

It gave an outage of 4.9 blocks where payments waited 222 s, because an outage ended with the first payment of the next
epoch, and P2 was timed from the debit. It now has each ledger's longest wait, and P2 is timed from submission. A ledger
counts as live in a block if a client verified any operation's last step in it, however old, so a backlog is no excuse.
Only overload of a ledger without a fault is.

Receipts no longer show a sequence. The checker therefore compares each acknowledged entry's hash, which commits to its
position, and checks real-time order by time: no entry may follow an operation that was sent after its acknowledgement.

## Runs

Each is a single run on separate machines. The figures are longest waits.

| commit | run | result |
| --- | --- | --- |
| before the merge | `operator-faults`, 40 machines | kill 557 ms, pause 1,171, a fifth of a core 885, **delay 2,004**; with the chain down 590, 1,507 and 1,188 |
| the same | `cheater`; `vanish` | 3,457 ms, then at most 893; 746 ms. No member with `crash_after_win` won, so a crashing winner is not measured. |
| `6d0162b` | real power loss, partition, hang | 1,454, 1,180, 1,171 ms; with the chain down 1,229 and 1,147 |
| `9abac96` | `failover.json`; `reassignment.json` | 1,235 ms; 773 ms |
| `9abac96` | `operator-faults` | kill under 650 ms, pause 1,180, delay 1,319, **stop 3,367**; with the chain down 1,196, 1,409 and 1,311 |
| `9abac96` | `rolling-restart`, 40 machines | **4,195 ms**; 38 restarts under 1.1 s |
| `cb8e553` | a fifth of a core and a rolling restart, 24 machines | 1,073 ms; 1,376 ms |
| `615af14` | `peak.json`, 400 machines | p99 429 ms; 11 leader changes, on three starved machines |
| `cb8e553` | `peak-mixed.json`, `cascade-takeovers.json`, `peak-triple.json` | see [second-release-performance.md](second-release-performance.md) |
| `617ba2c` | `efficiency.json`, `disputed-freeze.json`, one machine | the same |

## What they found

- **A delayed operator got its lead back** while it was still delayed. Fixed.
- **A JVM that had run for 6 to 9 s got a lead.** It kept proposing, so nobody suspected it, while its calls starved for
  3 s. A cold node now declines the lead. Its leader code is still cold when it first leads, which costs up to 1.4 s.
- **The lab's wrappers did not delegate `prepareStop` and `getLoadPercent`,** which had default implementations. So runs
  before `cb8e553` had no graceful transfer and no yield on overload.
- **A starved operator took its lead back and kept it for 9 s,** probably because no member was under 65% busy. The bound
  became 80%. With that bound a uniformly saturated network flaps: `efficiency.json` had 20 to 27 leader changes, and 0.71
  to 0.86 of the first release's rate. Without any yield, `f096dfa` had 0.76 to 1.06, on a noisy host. At `8362a2a`, a bound of
  40% gave 0, 0 and 2 changes and 28,853, 29,803 and 24,136/s, where 80% gave 8, 13 and 8 changes and 21,716, 28,588 and 35,549/s.
  So a lower bound stops the flapping, but the rates overlap. The bound is now 50%.
- **Two of 23 frozen ledgers stayed down** when 31 operators vanished. Each had lost its operator and one member, and then
  stalled on a slow machine. `disputed-freeze.json` reproduces that, and resumed after 33 blocks, which fits `dispute_blocks`. We
  infer that the member that led an abandoned view reports proposals beyond the base, leaving 3 consistent reports where 4
  are needed. The 400-machine run was ended before its drain, so it has no latencies and no verdict. At `8362a2a`, where a view
  needs a vote threshold of logs and a leading member votes after another, the reproduction resumed after 4.8 blocks twice.
  Two other runs of that code took 6.9 blocks and, on a starved machine, 41.
- **One blameless freeze followed a rotation** in `peak-mixed.json`, during the final check's reads. Its logs were not kept.

The floor's first run on the 400 machines had a p99 of 610 ms, with ledgers assigned in the machines' own order. In the
product's order it had 262 ms, and 284 ms with a 10 ms interval.
