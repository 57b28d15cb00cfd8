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

The result is in [docs/performance.md](../docs/performance.md#overload).

## Against the baseline

Three alternating runs of `baseline` and `71bef2a`. The latter's figures are in the document above. `baseline` got a
slower warm-up ([baseline.md](baseline.md)), then three times its own capacity, 72,000/s, for 30 s, then 12,000/s for 20 s.

| `baseline` | outcome |
| --- | --- |
| run 1 | Drained about 50 s after the last arrival, and was stopped during the check at 230 s. |
| run 2 | Still had 29,809 operations in flight 90 s after the last arrival, and was stopped. |
| run 3 | 5,827/s in the overload, then 1,916/s and 1,843/s; the checker passed. |

An earlier single run of the overload changes had a p99 of 2 s in the phase at 40,000/s. These three had 20 s or more,
with a maximum of 45 s in the first two, against a median of 0.8 s. So once the network is beyond capacity, a few percent
of the transfers wait until the overload ends. We did not find out which ones, or whether this is a regression.
