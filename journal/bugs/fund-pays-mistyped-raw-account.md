# `cluster fund --raw-account` paid a key without a balance

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** The command exited with 0 for a key that nobody had used, which `wallet withdraw` [refuses as possibly mistyped](j13-raw-account-key.md).

**Cause.** It converted the key to a `twa1...` address, which counts as checked.

**Fix.** It passes the key, so the same check applies.

**Test.** `WalletRepeatIT.clusterFundsNoRawAccountWithoutABalance`. `PeerFloodIT` now funds its new account by address.

**Cost.** An empty account needs `--account`.
