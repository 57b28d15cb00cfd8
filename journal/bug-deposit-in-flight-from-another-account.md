# A deposit in flight applies again if its repeat names another account

**Status:** open.

**Found by** a developer, by reading, and shown on a real cluster with a proxy that delayed the order.

**How it shows.** A deposit from the signing key's account times out. Its repeat adds `--account-key` with a replaced key, and completes. Then the first order applies. Both amounts move from the owner's accounts to the owner's wallet.

By the code, the same happens if the first account's key was replaced over 63 blocks ago, or if that account covers the amount only after the repeat.

**Cause.** The chain applies an id once per account, and no query shows an order in flight.

**Why it stays.** Waiting for later keys' accounts was tried, and [let a thief empty the stolen key's account](bug-deposit-from-stolen-account-waits-63-blocks.md). The current key's orders have no last expiry to wait for.
Using up the id in the other account needs that account's key. The chain cannot apply an id once per wallet: it does not know a wallet's keys, so anybody could use up the id.

Two more options were examined, and not built:

| option | defect |
| --- | --- |
| The repeat first uses up the id in the signing key's account, whose key it has | Covers only the first case above, and gives a thief one more block to empty the stolen key's account. |
| Each deposit first commits a [claim](batch-identity.md#signatures-in-flight) that names its account | A claim is a rationed result. A flood could then block the deposit into an empty wallet, and a deposit would need the wallet's signing key. |

**Test.** `WalletRepeatIT.depositInFlightAppliesOnceAlthoughItsRepeatNamesAReplacedKey` is marked as expected to fail.
