# A webhook's 2xx waited for its body

**Found by** a tester's script `webhook-2xx-waits-for-body`.

**How it showed.** A receiver that answered 200 and then worked for 35 s never got a second event.

**Cause.** The attempt ended with the body.

**Fix.** The status acknowledges. The body gets 100 ms, so that the connection can be reused, and is then cut off.

**Cost.** Such a receiver gets 10 events a second per ledger.

**Tests.** `OriginClientTest.everySuccessStatusAcknowledges`.
