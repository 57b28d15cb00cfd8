# A webhook response with status 000 stopped the gateway

**Found by** a tester's script `webhook-status-000-stops-gateway`. It was never released.

**Cause.** The HTTP parser throws `IllegalArgumentException` for that status, and `OriginClient` passed it on.

**Fix.** Every exception of an exchange is a failed request, which webhooks and the etcd journal repeat.

**Test.** `OriginClientTest.invalidStatusIsAFailedRequest`.
