# A 204 with a length acknowledged no webhook

**Found by** a tester's script `webhook-204-with-length-repeats`.

**How it showed.** The gateway repeated the first event without end.

**Cause.** The JDK's client fails such an exchange before it reports the status.

**Fix.** `OriginClient` returns the status whatever follows the headers. A request that fails on a reused connection is sent once more on a new one.

**Rejected.** Apache's default parser: after an overlong body it skipped the next status line, and waited for the timeout.

**Cost.** A receiver that sends more bytes than it declares gets events twice.

**Tests.** `OriginClientTest.everySuccessStatusAcknowledges`.
