# Hundreds of nodes on one machine

## Problem

`peak.json` as 400 processes on 32 cores should carry 20,000 transfers a second. The baseline could not run 100
processes at 500 a second: the load generator ran out of file descriptors within 10 s ([baseline.md](baseline.md)).

The [roofline](roofline.md) gave an update 2.6 ms and left room for 8 a second per ledger. That was the wrong guess of
this work. Unit costs come from hot loops, and a node that gets a twelfth of a core never runs hot.

Runs of 400 nodes are from an otherwise idle 32-core virtual machine, and profiles from 48 to 96 nodes on a busy one.
A run of 400 takes three to five minutes, so most of these figures are single runs, and several changes were measured
only together.

## What the profiles showed

With the first-tier compiler (C1), 48 nodes, 400 transfers a second and about 4 updates a second per ledger, the nodes
kept 5.4 cores busy, and still did after a minute. Only 1% of that was in the interpreter and 3% in the compiler.

| part | 8 transfers/s per node | 38 transfers/s per node, saturated |
| --- | --- | --- |
| receiving: epoll, Netty, TLS, HTTP | 19% | 12% |
| sending | 9% | 9% |
| the store's writer thread | 16% | 9% |
| signature checks | 13% | 24% |
| hashing | 4% | 6% |
| compiler and collector | 4% | 6% |
| the rest: state machines, codecs, reads; no method above 1.5% | 35% | 34% |
| CPU per transfer | 13.7 ms | 2.9 ms |

A signature check, which is a long loop in a shared library, cost about 50 µs, near its usual price. A sync cost about
0.8 ms where a hot loop needs 0.15 ms, and the hottest Java frames were `itable stub`, `vtable stub` and the subtype
check, which do nothing but load class metadata. We infer cache and TLB misses: each JVM has its own copy of its compiled
code, and dozens of others run between two of its turns. We did not read hardware counters.

## Experiments

| change | result | kept |
| --- | --- | --- |
| Tiered compilation | 100 nodes: the optimizing compiler took 7 to 10 cores for the whole 100 s run. 400 nodes would not finish compiling. | no |
| C1 only, no verifier threads | 400 nodes: the compiler took 4.7 cores at first and 0.5 after a minute. | yes |
| Compile thresholds at a twentieth | 48 nodes, first 20 s: 13.0 ms per transfer against 15.2. Start-up grows, and 40% of it is now compilation. | at a tenth |
| AOT cache, recorded from a six-node network when the cluster is created | Costs 15 s once. Class loading was 31% of the first 20 s of start-up without it, and is no longer among the top frames. Not measured alone. | from 48 nodes |
| Dialing all peers at start | Moves 80,000 TLS handshakes out of the first minute of traffic. Not measured alone. | yes |
| Spacing a client's batches by its total in flight | 400 nodes ran for the first time. Spare pooled connections then exhausted the descriptors again, so both now have a fixed limit too. | yes |
| Escalating after four times the operator's recent latency | Escalation sends a call to five more nodes. Not measured alone. | yes |
| Starting all processes at once | In sequence, with 266 freezes before any traffic; the likely cause is a spread of start times beyond the 45 s of start grace. After the change 48 and 0 in two runs, traffic included. | yes |
| `nice` by hosted wallets | Meant to keep the largest ledgers' nodes from queueing behind small ones. Not measured alone. | yes |
| Channel notices grouped by peer | All replicas' notices to one peer share a packet. Notices are still a sixth of all messages at 6,000/s. | yes |
| The lab's node woken for a fault in place of polling | Removes 8,000 wake-ups a second. | yes |
| Adaptive pacing alone | 400 nodes at 2,000/s: 13,000 operations in flight after 5 s, and no recovery. | no |
| A fixed 250 ms between a ledger's updates | See the next table. | no |
| Updates and ticks on multiples of 250 ms of the machine's clock, sockets polled every 12 ms, huge pages | See the next table. | yes |

| 400 nodes | fixed interval, small pages | aligned, huge pages |
| --- | --- | --- |
| start-up | 94 s | 70 s |
| in flight at 1,000/s, after 10 s | 9,563 | 614 |
| in flight at 3,000/s | 10,100 to 15,400 | 3,400 to 3,900 |
| in flight at 6,000/s, limit 30,000 | 30,000 | 24,400 to 29,200 |
| unanimity timeouts | 6,133 | 1,793 |
| cores lost to other tenants of the host | 2.0 to 4.7 | 0.4 to 0.6 |

The last row favors the second run, so the table overstates the gain by an unknown amount.

Alignment works because the nodes of one machine share `CLOCK_MONOTONIC`. All operators propose together, so a member
finds several proposals in one turn, runs that code once cold and then warm, and syncs once. It costs a wait of half a
period on each ledger even when the machine is idle, so only clusters of 48 or more nodes and two or more per core get it.

## Not tried

- Many operators in one JVM would share compiled code and allow the optimizing compiler, but the benchmark is defined
  as separate processes.
- Native code in a shared file, from GraalVM or from a later JDK's AOT cache, addresses the cause directly. JDK 25 caches
  classes and profiles but no compiled methods, and our codecs are generated at run time.
- A period above 250 ms lowers the fixed cost, but a transfer takes up to three periods.
