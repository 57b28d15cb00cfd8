# The chain tried only the first address of an etcd endpoint

**Found by** a tester's script `etcd-name-with-dead-first-address`.

**How it showed.** It exited with code 70 while two of the name's three members served.

**Cause.** As [for webhooks](webhook-name-with-dead-first-address.md).

**Fix.** The same `OriginClient`. A paused member, or one without a leader, is left too.

**Tests.** `OriginClientTest`.
