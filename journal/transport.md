# Transport and the core loop

## Problem

On a one-core virtual machine, one packet each way costs 117 to 146 µs, about four signature checks.
On loopback a message costs 13 to 18 µs on one core, and 44 µs when it wakes another core. So packets
and wake-ups, not bytes, set the cost of a transfer. Also, 400 nodes must fit on one machine, and
any node may talk to any other.

Those figures come from microbenchmarks made before the design. The options below were chosen by
reasoning from them; the alternatives were not built or timed.

## Threads

| Option | Verdict |
| --- | --- |
| Netty I/O threads, and a state machine thread behind a queue | Two wake-ups per message. Rejected for small machines, and later [added for large ones](commit-speed.md#the-busiest-node). |
| The state machine as tasks on a stock Netty event loop | No wake-ups, but the stock loop has no priorities, and a task that requeues itself delays socket polling. Rejected. |
| `ManualIoEventLoop`, driven by our own turn (`CoreLoop`) | Chosen. |

A turn polls the sockets and handles peer messages, runs deferred events for up to 2 ms, flushes,
then parses requests for 0.5 ms and starts up to 128 calls, and flushes again. Client calls pause
while 256 signature checks per verifier thread are outstanding, so an operator's own load cannot
queue ahead of its co-signing. Inline verification runs in slices of 16 checks for the same reason.
The price is that a long event, such as a snapshot, delays every socket.

## Authentication

BoringSSL costs 1 to 2 ms per handshake against 6 to 7 ms for the JDK's TLS, and 17 µs per message
against 42 µs before C2 compiles it. It refuses Ed25519 certificates. So each process makes a
throwaway P-256 certificate, and the first frame signs both certificates' hashes with the operator
key. A relay has different certificates on its two legs, so it cannot reuse the signature; the
recipient's key is signed too ([peer-budgets.md](peer-budgets.md)). The
certificate is built from DER constants, which avoids loading a PKI library in every node.

## One connection per pair

Two one-way connections would avoid the dial race, but they double the handshakes and the 9.5 KiB per
connection, and replies could not carry TCP acknowledgements. With one connection:

- The listener's hello is its acceptance, and the dialer sends nothing before it. Closing a
  connection that lost the race therefore loses no message.
- Of two dials that have both sent their hello, the lower key's wins. The loser is held, not closed:
  closing it could reach the other node before the winner's hello, and look like a failure.
- A new connection under a connected key triggers a ping on the old one. A pong refuses the newcomer.
  A reset, which a rebooted host sends at once, or 2 s of silence admits it.

Heartbeats on 400 × 399 / 2 connections would cost 160,000 packets per period. `TCP_USER_TIMEOUT`
(5 s) detects a dead peer only when there is data to send, which is when it matters. The one idle
connection that must notice a dead host is the chain's long poll, and it uses TCP keep-alive.

## Slow peers

Closing a connection whose queue is full would also discard the 8 MiB already queued, and a peer that
needs a large update could then never receive it. Instead the link drops new messages until the queue
falls to 2 MiB, then reports a reset. The bound is per peer; there is no total across peers.

## Measured

In an idle 8-operator local cluster just after start, three nodes had 121 to 127 MiB resident (82 to
88 MiB proportional) and 20 threads each; the chain had 105 MiB. One sample, from
`/proc/PID/smaps_rollup`.
