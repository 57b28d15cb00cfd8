# A deposit id applied twice if its repeat named a replaced key

**Status:** fixed. [A rule of the chain](deposit-in-flight-from-another-account.md) has since replaced this fix and its cost.

**Found by** an independent tester of the clients, as a lead. A developer reproduced it on a real cluster.

**How it showed.** A deposit from the signing key's account applied again when it was repeated with an earlier key as `--account-key`.

**Cause.** The [search for the id](deposit-repeat-after-rotation.md) ran only for the current key.

**Fix.** The accounts of all present and former signing keys share their ids. An order of the current key that is still in flight is not seen.

**Tests.** `WalletRepeatIT.depositIdAppliesOnceAlthoughItsRepeatNamesAReplacedKey`; it failed before the fix.

**Cost.** In a rotated wallet, every new deposit with a chosen id reads the whole history.
