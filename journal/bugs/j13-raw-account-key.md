# A mistyped raw account key received a withdrawal (J13)

**Status:** a limit for a request that a program builds itself, for the HTTP API or Java's `submitAction`. Fixed for `wallet withdraw`, `operator import` and both SDKs' `withdrawFunds`.

**Found by** an earlier review ([command-trust.md](../command-trust.md)).

**How it showed.** A hexadecimal key with a wrong digit is another valid key about half of the time, and nobody can spend what it gets.

**Cause.** A raw key has no checksum.

**Fix.** `--raw-account`, `rawAccountKey` and a `PublicKey` in Java's `withdrawFunds` need an account that has a balance, or the signing key's own. A repeat of an id with an outcome is not refused.
Java takes the `twa1...` address as a string, because an `AccountAddress` can also come from `parseRawKey`. The column `public_key` of an import needs an open wallet.

**Why no fix is possible for the rest.** A signed request holds 32 bytes. The first withdrawal to a new account and one to a mistyped key can be the same request in the same state, so a node must pay both or neither.

**Tests.** `WalletRepeatIT.rawAccountNeedsABalanceUnlessTheWithdrawalIsARepeat`, `WithdrawalTest.mistypedRawKeyReceivesNoWithdrawal` and "a raw account key" in `repeats.test.ts` failed before the fix. `OperatorRepeatIT.importAcceptsARawKeyOnlyForAnOpenWallet` covers the import.
`WalletRepeatIT.signedWithdrawalPaysExactlyTheKeyThatItNames` replaces the expected failure.

**Cost.** Such a withdrawal needs the chain before its debit. An empty account, and an imported wallet that is not open, need their addresses, so programs of 0.3.0 that name them by key must change.

## Independent check

**Accepted.** A node cannot tell the two requests apart, and the ledger does what the wallet signed. Three fixes were considered:

- A checksum in the signed request. A program that has parsed a mistyped key computes a valid checksum of it.
- A signature of the receiving account. It excludes offline accounts, and every released SDK's first withdrawal to a new one.
- The return of a payout that nobody spends. It takes the money of an owner who is only offline.

The checksum works only where text is parsed, and every such entry point of the product has the guard.
