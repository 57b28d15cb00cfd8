# Webhooks went only to a name's first address

**Found by** a tester's script `webhook-name-with-dead-first-address`.

**How it showed.** With the receiver on the second address, no event arrived.

**Cause.** The JDK's client connects to one address.

**Fix.** `OriginClient`, on Apache HttpClient, tries each address, stays with one that answers, and moves on after any failure. It also accepts underscores and international names in the host, and `@` in the query, which `gateway init` refused. With TLS the JDK still refuses an underscore, and says so.

**Rejected.** The SDK's `HostRouter`, which leaves the JDK client's handling of [a 204](webhook-204-with-length-repeats.md), and stays with an address that accepts connections and fails.

**Cost.** Five jars of about 2 MB together.

**Tests.** `OriginClientTest`.
