# Identity and time budgets of connections

## A relayed hello

The hello signed both TLS certificates and not the key that the dialer expected. An operator whose address was a plain TCP relay to
B therefore turned A's dial into a connection that B accepted as A's, and whose output it discarded. After a restart of B, 9 of 12
pairs exchanged nothing for 40 s. The design had considered only a relay that terminates TLS, and the simulator has no connections.

The hello now signs the recipient's key. A competing connection also no longer restarts the probe of the active one, which let a
stream of them postpone it for ever.

## Idle links

With `TCP_USER_TIMEOUT` (5 s) below the keep-alive idle time (20 s), the kernel reset a link after one lost probe, and nothing dialed
again. An idle time under 5 s would multiply the probes of a 400-node mesh, and a longer user timeout would delay the detection of a
dead path. An idle link now sends a frame every 20 s, which TCP retransmits. A lost link to a participant is dialed again after 25 ms,
with a backoff to 30 s unless a message waits.

## Floods by a participant

Each socket could deliver a megabyte of frames per poll, ahead of everything else. A rate limit per peer was rejected: the leader of
a busy ledger rightly takes most of a member's time, and so does a catch-up. Instead a peer's frames run at once while they take under a
quarter of the time, and otherwise share one 4 ms slice per turn of the loop. A flood thus delays other peers by one slice plus one
frame. It still takes the idle time, and work that a frame causes in later events is not charged.

## TLS handshakes

A budget at `accept` is not enough, because a client can open thousands of connections and then send all the hellos at once, or split
one. Every read before the end of the handshake therefore waits in a queue per client address, which runs for 2 ms and then pauses as long.

## Abandoned calls

A client that timed out has retried, so serving its queued calls doubles the work under overload. TCP shows its close and a half-close
alike. An interim 100 response would tell them apart by provoking a reset, but surprises simple clients. The server instead takes an end of
input within 250 ms of the request as a half-close.
