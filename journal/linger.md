# Letting small updates linger

## Problem

On 400 uneven machines p99 was 430 ms, twice the floor's. At half the rate it was about 300 ms, although the servers used only 12% less CPU.
So the cost follows updates, not transfers, and a small saving moves the slowest machines away from saturation. A one-core machine ran
about 175 replica updates a second, at 3 ms each: 1.8 in the node, the rest in syncs, packets and the machines' tunnel. Those updates mostly held one or two
entries, because the median ledger has 15 debits, 15 credits and 15 reads a second.

The pacer proposes at once if the last update is an interval T old. With arrival rate λ that gives 1/(T + e^(−λT)/λ) updates a second.
Waiting T from the *first entry* has the same longest wait, and gives 1/(T + 1/λ). For that ledger it is 15 against 27, if reads do not start the timer.

## Experiments

`uneven-machines.json` at a constant rate on 4 two-core and 36 one-core machines, 40 ms apart. Settings changed every 12 s, three times round. Below 4,500/s,
a real-time process took 22 to 29% of three machines, to imitate the slowest of 400. "Interval" is the pacer's percentages of the unloaded latency and of the queueing.
"Linger" is the load from which it starts, and the load that adds one commit latency.

| rate/s | interval | linger | p50 ms | p99 ms | server cores |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 55, 70 | none | 203; 202; 195 | 308; 319; 245 | 12.1 to 12.8 |
| | 55, 70 | reads only | 200; 198; 195 | 293; 304; 251 | 11.4 to 11.9 |
| | 55, 70 | 15, 50 | 201; 207; 199 | 273; 333; 248 | 10.7 to 11.1 |
| | 45, 30 | 25, 28 | 202; 198; 197 | 276; 256; 246 | 10.8 to 10.9 |
| 1,800 | 55, 70 | none | 205; 204; 206 | 283; 289; 281 | 13.6 to 14.0 |
| | 45, 30 | 25, 28 | 204; 204; 206 | 263; 264; 274 | 11.6 to 11.7 |
| | 35, 20 | 20, 28; halved by 16 entries | 210; 207; 208 | 271; 268; 265 | 10.8 to 11.2 |
| | 40, 0 | 30, 17 | 206; 210; 207 | 278; 279; 281 | 10.8 to 11.2 |
| | 30, 0 | 15, 33; halved by 32 entries | 214; 214; 213 | 284; 277; 281 | 10.8 to 11.2 |
| 4,500 | 55, 70 | none | 249; 236; 227 | 456; 384; 359 | 17.1 to 18.6 |
| | **55, 70** | **25, 28** | 236; 228; 219 | 353; 341; 306 | 15.7 to 16.3 |
| | 45, 30 | 25, 28 | 231; 228; 218 | 383; 335; 321 | 15.8 to 16.1 |

The interval stays at 55 and 70: 45 and 30 gained 4 ms at 2,200/s and nothing at 4,500/s, and the larger values protect an overloaded quorum.
The delay follows the busiest participant's load, so an idle network pays nothing, and a slow machine's small ledgers make room for its large ones.
An earlier attempt [lengthened the interval instead](admission.md#pacing-nothing-helped), which also slows the large ledgers. Reads pay: their p99 rose by 10 to 25 ms at the two lower rates.

## What failed

- **A head start for late credits.** A delivery carried its debit's delay, and the destination subtracted it from its own linger, or also from half its
  interval. At 2,200/s p99 was 308, 292 and 278 ms, or 316, 292 and 279, against 285, 282 and 286 without it. The further updates cost what the head start gained.
- **The optimizing compiler on one core.** Its code takes the core thread from 30 to 22% of the core. But a minute of idle time and a minute of load later, the
  compiler still took 10 to 19%, and p99 was 331 against 271 ms.
- **Pauses were not the cause.** In a whole-machine profile, busy periods of over 20 ms had nearly the mix of all others. The store's flusher, the kernel's memory
  monitor and the collector explained 3, 2 and 2% of them. A young collection took 5 to 30 ms every 2 to 7 s.

## C1's inlining

Compiled Java is over 40% of a machine's busy time and runs with cold caches, so calls are expensive. Each setting ran on a third or half of the one-core
machines. The figure is the core thread's time over the tunnel's, against the defaults in the same run; its standard error is 3%.

| `C1MaxInlineSize`, `C1InlineStackLimit` | core thread | seconds of compiling after a start |
| --- | --- | --- |
| 10, 3 | +19% | 0.3 to 2.7 |
| 35, 5 (default) | | 0.5 to 4.4 |
| **50, 20** | −9%; −3% without that division | 1.3 to 5.0 |
| 120, 30, and 14 levels | −8%; −6% | 6 to 23 |
| 325, 100, and 20 levels | +22% | did not end; 28 leader changes and a freeze |

## One overloaded ledger: two scheduler changes that failed

A one-core leader at three times its capacity completed only 20 syncs a second, so each of its other ledgers waited about 25 ms per sync and 17 ms per proposal.
The setting changed every 8 s in a short `overload/one-ledger.json`. The figures are the other ledgers' p99 in ms.

| change | without | with |
| --- | --- | --- |
| The core thread yields the core every 0.5 ms | 501; 539; 549 | 590; 594; 586 |
| A flush after each long poll, and deferred events in shorter slices | 568; 565; 525 | 534; 584; 623 |

Neither raised the sync rate, and the store's writer waited for the core only 2% of the time. We did not find what limits it. The collector took 9% of that core.
