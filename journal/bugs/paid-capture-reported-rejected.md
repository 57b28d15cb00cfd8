# After a payee's key change, a paid charge was reported as rejected

**Status:** fixed, except for [a bare `Signer`](bare-signer-charge-rejected.md).

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A shop recovered its wallet, and the key notice had not reached the payer's ledger. The new key's repeat of a paid charge was `rejected` with `no_grant`, and a new charge that was `rejected` paid on a later repeat.

**Cause.** Both SDKs took "the payer's ledger has no succession" for "this key has replaced none".

**Fix.** If the key signs for a wallet but is not that of its address, and the payer's ledger has neither its grant nor a succession, the call announces the key and asks again. Without the notice its status is `unknown`.
Only waiting would never end after an interrupted rotation, or on a ledger that is younger than the rotation.

**Cost.** One announcement, of up to 10 s. A Java program that passes a bare `Signer`, and has no `Wallet` for it in that client, does not say that the key is a new one, and [still gets](bare-signer-charge-rejected.md) `no_grant` unless it pays its own wallet.

**Tests.** `GrantsIT`, and "a payee's new key that nobody has announced" in `grants.test.ts`.
