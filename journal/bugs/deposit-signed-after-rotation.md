# A waiting deposit signed its order after a key rotation, and applied twice

**Status:** fixed. [A rule of the chain](deposit-in-flight-from-another-account.md) has since replaced this fix and its cost.

**Found by** a review of the code, and shown by a developer on a real cluster.

**How it showed.** A proxy acknowledged the order of `wallet deposit --id --timeout=100s`, lost it, and became unreachable. The key was rotated, and a repeat from the new key's account completed after its wait of 63 blocks.
Then the proxy returned, and the first command deposited the amount again.

**Cause.** `ChainClient.applyOrder` signs a new order whenever the last one has expired. The repeat's wait assumes that none is signed after the rotation.

**Fix.** A deposit from the signing key's account reads the wallet's keys between choosing an expiry and signing. If that key has been replaced, it signs nothing and fails with `TIMEOUT`, which the command reports as `unknown`.
Only Java and the command line make deposits. One that starts from a key that is already replaced is [another bug](deposit-in-flight-from-another-account.md).

**Cost.** One more read per signature. So renewing an order waits for the wallet's ledger, within the call's timeout.

**Test.** `WalletRepeatIT.depositThatSignsAfterARotationAndItsRepeatApplyOnce`.
