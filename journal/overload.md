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
