# A deposit from a stolen key's account waited 63 blocks for the thief's account

**Status:** fixed. [A rule of the chain](deposit-in-flight-from-another-account.md) has since replaced this fix and its cost.

**Found by** an independent tester of the client fixes. [Sharing ids among a wallet's accounts](deposit-repeat-names-replaced-key.md) introduced it.

**How it showed.** A thief rotated the key and withdrew to the new key's account. After the recovery, `deposit --account-key OLD --id ID` sent nothing and exited 4, while the thief could empty that account.

**Cause.** The deposit waited for orders in flight of every other recently replaced key.

**Fix.** It waits only for keys that preceded its account's key, because a rotation moves the default account only to a later key. It still looks for an applied order under every key.

**Test.** `WalletRepeatIT.depositFromAStolenAccountDoesNotWaitForALaterKey`; it failed before the fix.

**Cost.** A repeat that names an earlier key's account than its first run does not see an order that is still in flight. That already held for the current key's orders. Both deposits then go to the owner's wallet.
