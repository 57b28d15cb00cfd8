# The gateway could not compare a capture's `is_final`

**Found by** the gateway's review, and a tester's reading of the repair.

**How it showed.** The repeat of a final capture without `is_final` gets 200 and not 409. After a declared base has voided the hold's end, the unchanged repeat of a final capture gets 409. No money moves in either case.

**Cause.** A debit does not record the flag, and the id's derivation cannot change.

**Fix.** Both SDKs sign a final capture with a fixed [nonce](../../docs/ledger.md#nonces), which the proof of its debit shows, and which released SDKs ignore. A repeat without the flag then fails with a conflict. A capture by release 0.4 has no such nonce.
A repair ends the hold with the repeated debit, so the unchanged repeat succeeds.

**Tests.** `GatewayIT.twoCopiesApplyEachKeyOnceAndExceedNoLimit`, and `grants.test.ts`.
