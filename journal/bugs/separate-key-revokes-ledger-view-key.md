# `operator separate-key` revoked the `--all-wallets` key

**Found** by a tester who read `UpdateContext`.

**Cause.** The ledger recognized its operator by the account key, which that command changes.

**Fix.** In format 5 the keys of the operator's former wallet stay. The state has one list of such keys, so the first one that the new wallet adds revokes them, with the usual entries.

**Test.** `FeedsTest.separateAccountKeyKeepsTheLedgerViewKeysUntilItAddsOne`, in both formats.
