# A partly refunded split invited a second payment

**Found by** a tester, by reading the table of statuses.

**How it showed.** It answered 402, after which the manual says to try again under a new key. That pays the completed rows twice.

**Cause.** The split took the status of its first failed row.

**Fix.** It answers 409, with a problem of the type `partial_split` that has `id` and `payments`. 402 now always means that nothing was paid.

**Rejected.** 207, which generated clients take for a success; and 402 with a new `status`, which existing backends would still repeat.

**Cost.** A backend that read `payments` from the 402 must read them from the 409.

`wallet status` no longer tells the user to ask again about a request with rows: its message has their counts, and says not to pay a completed row again.

**Tests.** `GatewayIT.keyAppliesOnceAndRefusesAnotherBody`.
