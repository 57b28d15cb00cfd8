# Java with a bare Signer reports a paid charge as rejected

**Status:** open.

**Found by** an independent tester of [the fix for unannounced keys](paid-capture-reported-rejected.md), on real processes.

**How it shows.** A program passes a wallet's new key to `getGrantee`, and has no `Wallet` for it in that client. Until the key's notice reaches the payer's ledger, the repeat of a paid charge is `REJECTED` with `NO_GRANT`, and a rejected new charge pays on a later repeat.

**Cause.** A `Signer` does not name its wallet, so the client can neither tell that it has replaced a key nor announce it.

**Not built.** Reporting `UNKNOWN` for every bare `Signer` would leave a charge of an ended grant without a final status. `getGrantee` could take the wallet, which changes its callers.

**Test.** A check in `GrantsIT` is expected to fail.
