# A mistyped raw account key received a withdrawal (J13)

**Status:** open for a `PublicKey` in Java, the HTTP API and `operator import`. Fixed for `wallet withdraw` and TypeScript.

**Found by** an earlier review ([command-trust.md](command-trust.md)).

**How it showed.** A hexadecimal key with a wrong digit is another valid key about half of the time, and nobody can spend what it gets.

**Cause.** A raw key has no checksum.

**Fix.** `--raw-account` and `rawAccountKey` need an account that has a balance, or the signing key's own. A repeat of an id with an outcome is not refused.

**What is open.** The ledger and `Wallet.withdrawFunds` get 32 bytes, and cannot tell a mistyped key from a new account whose address was checked. The column `public_key` of an import names new wallets by design.

The Java SDK's manual of 0.3.0 has programs pass `AccountAddress.parseAddress(text).key()`, so the balance check would refuse their first withdrawal to a new account. An overload for `AccountAddress` leaves that method as it is.
Marking the keys that were parsed from hexadecimal would refuse a program that stores a checked key, and miss one that decodes the digits itself.

**Tests.** `WalletRepeatIT.rawAccountNeedsABalanceUnlessTheWithdrawalIsARepeat`, and "a raw account key" in `repeats.test.ts`, which failed before the fix.
`WithdrawalTest.mistypedRawKeyReceivesNoWithdrawal` is marked as expected to fail.

**Cost.** Such a withdrawal needs the chain before its debit. An empty account needs its `twa1...` address.
