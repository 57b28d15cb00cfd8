# The chain tried only the first address of an etcd endpoint

**Found by** a tester's script `etcd-name-with-dead-first-address`.

**How it showed.** It exited with code 70 while two of the name's three members served.

**Cause.** As [for webhooks](webhook-name-with-dead-first-address.md).

**Fix.** The same `OriginClient`. A paused member, or one without a leader, is left too.
Against a mock with mutual TLS it took keys in PKCS #1, SEC 1 and PKCS #8, Ed25519, CRLF, a byte order mark and a trailing dot, and refused a wrong name and an encrypted key.

**Tests.** `OriginClientTest`.
