# 20,000 payments from TypeScript, and following the leader

## Problem

The SDK paid 32 times a second: one HTTP request and one signature per call, and every certificate verified again in
JavaScript. On this machine noble signs in 1.0 ms and verifies in 1.6 ms, so a cross-ledger payment with two certificates
of five signatures cost 17 ms before any parsing. The target was 20,000 rows in 30 s, or 1.5 ms a row.

## What was tried

Seven operators on loopback, on a machine with a load average of 28 to 35 on 32 cores.

| version | 20,000 rows | recipients |
| --- | --- | --- |
| Calls batched per node, one signature per 256 requests, verified signatures cached; under the profiler | 35.7 to 41.6 s | 20,000 |
| With the four changes below; under the profiler | 19.2 to 19.9 s | 5,000 |
| The same without the profiler | 17.8 to 20.4 s | 20,000 |

The four changes were made together, so only the first profile says what each could gain, per batch:

| cost | seconds | change |
| --- | --- | --- |
| Verifying certificates | 7.0 | WebCrypto, on its own thread. Only its acceptance is final; a refusal goes to noble, so crafted signatures get the replicas' verdict. |
| Checking that each recipient's key is a curve point | 3.4 | Removed. The address has a checksum, and a payment to a wallet that is not open is refunded. Withdrawals keep the check. |
| JSON | 4.2 | One decoder closure per type, and a scan instead of a regular expression for duplicate keys |
| Hashing | 5.4 | One shared buffer, and a cache of Merkle nodes |

What remains is spread out; the largest item is garbage collection, at 3 s. A repeated batch costs nearly as much as
the first, because it fetches and verifies the same receipts. The binary media type was not built: it needs a decoder, and
JSON is now about a tenth of the time.

9,000 stored requests past their expiry took 22 to 31 s while each was first submitted, refused and retried. Asking the
members for absence at once took 13 s, on a less loaded machine and including the 9,000 cancellations.

## Following the leader

If every waiting call asked a second participant, a slow leader would double the load exactly when it is slowest. So the
calls of a ledger share one belief about the leader, and at most one of them probes every 50 ms. When the belief changes,
all move. In the mock test, 500 calls at a silent leader cause fewer than 20 probes.

The longest wait was 138 to 189 ms with a killed leader, the same as without a fault, and 732 to 858 ms with a stopped one.
These are loopback figures at 20 payments a second.

An idle sender coalesces calls in a microtask and uses no timer: browsers delay a background tab's timers by a
second.
