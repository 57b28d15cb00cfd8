# Overload

## Problem

With 100,000 transfers in flight the efficiency network fell from 12,000/s to 5,000/s or less, and drained no faster.

## Causes, in the order found

| cause | evidence | change |
| --- | --- | --- |
| A late call for a credit decoded and hashed its whole update. | Profile | [history-index.md](history-index.md) |
| A full node refused whole batches, with their calls for credits, which then backed off for seconds. | Client profile | Only submissions are refused, and other calls go first. |
| Every call set and cancelled a timer in a locked heap. | Timer threads took 25% of the load generator. | `CoarseTimers`: 5% in a run with 20,000 in flight, 13% with 200,000. |
| After a block, each refused call went to three members too. | Reasoned | At most 64 such escalations per ledger, client and block. |
| Twelve full updates in flight were seconds of queue outside every limit. | Reasoned | The limit of 8,192 counts requests until they are saved. |
| The load generator's one address exceeded 50,000 calls a second, which refuses whole batches. | 429 even for `/metrics` | Test clusters set the limit to a million. A gateway at its limit still has its calls for credits refused. |

The changes were measured together, on a machine with a load average of 50 to 160, so no gain can be
assigned to one of them. A wrong guess: the quadratic copying in `InboundChannels` was suspected first, and never showed
in a profile.

The result is in [docs/performance.md](first-release-performance.md#overload).

## Against the baseline

Three alternating runs of `baseline` and `71bef2a`. The latter completed 35,548, 35,865 and 25,105/s at 40,000/s, and
35,827, 38,155 and 29,741/s in the overload, and its p99 was under 250 ms again after 5 to 9 s. `baseline` got a
slower warm-up ([baseline.md](baseline.md)), then three times its own capacity, 72,000/s, for 30 s, then 12,000/s for 20 s.

| `baseline` | outcome |
| --- | --- |
| run 1 | Drained about 50 s after the last arrival, and was stopped during the check at 230 s. |
| run 2 | Still had 29,809 operations in flight 90 s after the last arrival, and was stopped. |
| run 3 | 5,827/s in the overload, then 1,916/s and 1,843/s; the checker passed. |

An earlier single run of the overload changes had a p99 of 2 s in the phase at 40,000/s. These three had 20 s or more,
with a maximum of 45 s in the first two, against a median of 0.8 s. So once the network is beyond capacity, a few percent
of the transfers wait until the overload ends.

## Starved submissions

Those were the refused submissions. Each backed off for up to 5 s, and then competed with every new arrival for the
operator's next free slot. New arrivals do not back off, so under lasting overload some submissions were refused every time.

The Java SDK's `SubmissionWindow` moves the queue into the client. After an `OVERLOADED` answer it limits the outstanding
submissions at that ledger's operator to three quarters of their number, but at least 64, and adds one for every eight
answers. Refusals of attempts that were sent before a decrease do not decrease it again. The other submissions wait, oldest
first. It orders one client's submissions only: separate clients still compete, and the lab has one client.

A first pair on 8 cores of a busy machine (5,000/s, then 16,000/s for 5 s and 45,000/s for 15 s) took the slowest transfer of
the 16,000/s phase from 27.2 s to 9.6 s, and the overload's throughput from 15,532/s to 17,540/s.

Then `9642d1f` alternated with `8422fc7`, whose only product change is the window, on `overload.json` and 16 cores of an idle
machine. Every run passed the checker, without a takeover or rotation.

| | before: run 1 | run 2 | run 3 | after: run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| cold start at 20,000/s: p99, s | 18.4 | 5.5 | 5.4 | 3.1 | 2.8 | 3.1 |
| maximum, s | 61.9 | 11.1 | 10.3 | 4.2 | 3.6 | 4.1 |
| 40,000/s: completed/s | 28,154 | 38,966 | 31,853 | 36,591 | 36,244 | 32,566 |
| p50, s | 1.8 | 0.3 | 0.9 | 0.7 | 0.7 | 0.9 |
| p99, s | 7% not sent | 0.9 | 34.6 | 3.2 | 2.6 | 6.7 |
| maximum, s | not sent | 2.2 | 46.5 | 3.7 | 3.1 | 7.4 |
| 120,000/s: completed/s | 27,795 | 34,803 | 33,139 | 39,927 | 40,032 | 35,988 |
| server CPU per transfer, µs | 394 | 337 | 349 | 306 | 304 | 332 |
| generator cores | 3.6 | 3.0 | 3.1 | 2.8 | 2.9 | 2.9 |
| first 10 s after it: completed/s | 29,592 | 29,885 | 29,796 | 29,849 | 29,895 | 29,785 |
| p99, s | 5.9 | 2.4 | 3.0 | 3.8 | 3.9 | 4.5 |
| next 10 s: completed/s | 20,224 | 20,018 | 20,095 | 20,029 | 19,991 | 20,043 |
| p99, ms | 150 | 126 | 125 | 108 | 106 | 138 |
| maximum, ms | 205 | 191 | 189 | 222 | 166 | 197 |
| seconds until p99 stays under 250 ms | 9 | 6 | 6 | 6 | 6 | 7 |
| median node, MiB | 587 | 618 | 564 | 607 | 617 | 603 |
| largest node, MiB | 1,390 | 1,266 | 1,208 | 1,130 | 1,150 | 862 |

The window raises the overload's median throughput by 20%, and its worst run beats the best one without it. The slowest
transfer before the overload falls from 62 s to 7.4 s. Recovery takes as long as before. Two figures did not improve. The best
run at 40,000/s is one without the window. And the median p99 of the first 10 s after the overload rose from 3.0 s to 3.9 s,
within the earlier range, presumably because new arrivals now wait behind the backlog.
