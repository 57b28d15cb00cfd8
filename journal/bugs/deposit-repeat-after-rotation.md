# A deposit id applied twice across a key rotation

**Status:** fixed. [A rule of the chain](deposit-in-flight-from-another-account.md) has since replaced this fix and its cost.

**Found by** a review of the code, and shown by an independent tester of the clients.

**How it showed.** `deposit --id`, a rotation and the same command deposited again, or said that the account was empty.

**Cause.** The default account is the signing key's, and the chain applies an id once per account.

**Fix.** `DepositSender` asks the chain for that id under each earlier signing key. An order of such a key may also be in flight, so it waits while that account covers the amount and the order's expiry may not have passed. Searching the history for the id was rejected: anybody can deposit under any id, and no entry shows an order in flight.
`status --id` does not look up deposits, and says to repeat the deposit instead.

**Test.** `WalletRepeatIT`: `withdrawalAndDepositRepeatAfterARotation` and what is now `depositAppliesOnceAlthoughAnOrderOfTheReplacedKeyArrivesLater`. Both failed before the fix.

**Cost.** In a rotated wallet, such a deposit reads the whole history, and may be `unknown` for 63 blocks after the rotation. Moving the old account's balance first ends the wait.
