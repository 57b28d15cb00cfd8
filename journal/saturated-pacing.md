# Fewer updates on saturated machines

## Problem

A queue of 128 entries cuts a leader's interval to a third, also when the machines have no spare time. In a saturated `efficiency.json` the generator's certificate checks
implied about 60 updates a second per ledger, of 120 entries each. An update costs signatures, a certificate check on every replica, at every destination and in the client,
tags, packets and syncs, and a small one shares fewer nodes of the state tree. Most of that grows with the quorum. In `efficiency-mixed.json`, whose quorums mostly have 5 or 7
members, checks of proposals and certificates alone took 10% of the core threads.

## Options

Saturated runs with the promise check, which passed, on 12 cores of a shared Intel Xeon machine. Other work slowed it by up to 40% between runs. The store's flusher does nearly
the same work per transfer in every variant, so its time shows the machine's state.

**A larger `queueingPercent`,** one run each, before request tags:

| workload | percent | completed/s | server µs | flusher µs |
| --- | --- | --- | --- | --- |
| `efficiency-mixed` | 70, the default | 14,468 | 688 | 30.8 |
| | 400 | 16,574 | 601 | 28.2 |
| | 1,500 | 26,377 | 371 | 20.6 |
| `efficiency` | 70 | 33,994 | 292 | 15.4 |
| | 250 | 31,096 | 318 | 16.7 |
| | 600 | 34,035 | 287 | 15.8 |

It was not chosen: it would give a small ledger an interval of 300 ms for 20 ms of queueing, at any load.

**A least interval under load** was chosen. It grows from nothing at a load of 50% to its maximum at 70%, and is at most four times the commit latency that load adds.
A full update, or 1,024 entries, still wait for nothing. With request tags, in this order, and a maximum of 15 ms per member:

| workload | rule | completed/s | server µs | core and hashing threads, µs | flusher µs |
| --- | --- | --- | --- | --- | --- |
| `efficiency-mixed` | on | 15,839 | 556 | 246 | 31.0 |
| | off | 13,041 | 715 | 326 | 36.5 |
| | on | 15,283 | 603 | 268 | 34.8 |
| `efficiency` | on | 29,493 | 309 | 137 | 20.3 |
| | off | 29,274 | 318 | 148 | 20.3 |
| | on | 39,014 | 234 | 103 | 16.6 |

So large quorums gain 17 to 21%, or about 10% if all of the flusher's difference is the machine's. Three members gain about 3%; the last run had a quieter machine.
The maximum is therefore 17 ms per member after the first, which shortens the interval of three members from 45 to 34 ms.

Below saturation, with that maximum: `efficiency.json` in steps of 6 s, one run each. The rule did not lengthen the tail.

| offered/s | 21,000 | 24,000 | 27,000 | 30,000 | 33,000 |
| --- | --- | --- | --- | --- | --- |
| On: p50; p99, ms | 68; 122 | 74; 174 | 90; 179 | 99; 206 | 130; 267 |
| Off | 134; 278 | 136; 253 | 171; 385 | 173; 302 | 164; 303 |

## Cost, and what is not known

A transfer passes two ledgers, so near saturation it can wait up to 68 ms with three members and 204 ms with seven, where it waited about 35 ms. A member that claims a high load
and delays its prevotes can cause the same. The effect on separate machines was not measured, and these are not three alternating pairs.
