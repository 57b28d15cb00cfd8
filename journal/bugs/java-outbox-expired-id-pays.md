# An id that Java's `sendRequest` had reported as expired paid later

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A prepared payment waited in a program's outbox past its expiry, and `sendRequest` returned `EXPIRED`. The program paid under a new id.
`wallet status` of the first id then said `unknown`, and advised a repeat, which paid the recipient again.

**Cause.** Only `Wallet` used up an expired id with a `Cancel`. `NetworkClient` proved the expiry of one signature.

**Fix.** `sendRequest` and `sendIfAbsent` cancel an expired payment's id if the client holds the wallet's signing key. A client with only a view key cannot sign,
and `getStatus(Request)` sends nothing, so their `EXPIRED` is that of the signed request.

**Failed attempt.** Using the key of the address's last `Wallet`. A tester loaded a view key after the signing key, and the id paid again.

**Test.** `RepeatedIdTest.expiredIdOfAPreparedRequestPaysNoRepeat`, which failed before the fix. Two tests of the proof of an expiry, whose ledger refuses every submission, now use a client without the signing key.

**Cost.** One commit per expiry. While the ledger admits no `Cancel`, such a call ends as `UNKNOWN`, as `sendPayment` does; `getStatus(Request)` still proves the expiry.
