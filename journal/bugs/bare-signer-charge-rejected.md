# Java with a bare Signer reports a paid charge as rejected

**Status:** fixed for a charge that pays the key's own wallet; open for another payee, and for a release.

**Found by** an independent tester of [the fix for unannounced keys](paid-capture-reported-rejected.md), on real processes.

**How it shows.** A program passes a wallet's new key to `getGrantee`, and has no `Wallet` for it in that client. Until the key's notice reaches the payer's ledger, the repeat of a paid charge is `REJECTED` with `NO_GRANT`, and a rejected new charge pays on a later repeat.

**Cause.** A `Signer` does not name its wallet, so the client can neither tell that it has replaced a key nor announce it.

**Fix so far.** The saved rejection names the payee. If the key signs for that wallet, the call announces it and asks again, as with a `Wallet`.

**Cost.** A bare `Signer`'s `NO_GRANT` takes a lookup and a read of the payee's wallet, and is `UNKNOWN` while that ledger is down. A grant's key file needs neither.

| option for the rest, not built | obstacle |
| --- | --- |
| `UNKNOWN` for every bare `Signer` | A charge of an ended grant would have no final status |
| `getGrantee` refuses a `Signer` without a `Wallet` | It breaks every program that holds a grant's key as a seed, and would need a new method for those |
| Search all ledgers for the key's wallet | Every `NO_GRANT` would depend on all ledgers |

**Tests.** `GrantsIT.checkRecoveryOfThePayee`. Its `checkBareSignerWithAnotherPayee` is expected to fail.
