# A deposit in flight applies again if its repeat names another account

**Status:** fixed.

**Found by** a developer, by reading, and shown on a real cluster with a proxy that delayed the order.

**How it shows.** A deposit from the signing key's account times out. Its repeat adds `--account-key` with a replaced key, and completes. Then the first order applies. Both amounts move from the owner's accounts to the owner's wallet.

By the code, the same happens if the first account's key was replaced over 63 blocks ago, or if that account covers the amount only after the repeat.

**Cause.** The chain applies an id once per account, and no query shows an order in flight.

**Fix.** The block producer applies a deposit's id once per wallet, and refuses another account's order with `CONFLICT`. Its index is built from the applied orders, and replay does not check the rule, so no format changes.
The client then asks the chain for the first order. It reports that as the outcome if the amount is equal and both accounts are those of the wallet's signing keys, and otherwise a conflict that names the account.
The client's wait of 63 blocks, its search before a deposit and its check before each signature are deleted.

**Failed attempts.** Waiting for later keys' accounts [let a thief empty the stolen key's account](deposit-from-stolen-account-waits-63-blocks.md).

**Cost.** Two payers cannot use one id for one wallet, and whoever can predict an id can use it up by a deposit into that wallet. The refused payer keeps its money, and needs a new id.
A deposit with a chosen id is refused at a chain of 0.3.0. A repeat from an account that lacks the amount is refused until the first order [is queued](queued-deposit-repeat-exits-1.md).

**Tests.** `WalletRepeatIT.depositInFlightAppliesOnceAlthoughItsRepeatNamesAReplacedKey` failed before the fix. `DepositIdTest` covers two queued orders, a restart and an older block with both deposits.
