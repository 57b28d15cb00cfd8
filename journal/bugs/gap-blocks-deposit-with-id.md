# After a permanent gap, a deposit with a chosen id times out

**Status:** fixed. A [rotation to an existing key](gap-blocks-rotation-to-existing-key.md) stays blocked.

**Found by** an independent tester of the clients.

**How it shows.** Every copy of some old updates is lost. For a wallet with entries in them, `wallet deposit --id` with an id that has not applied exits with 4, however often it is repeated. A deposit without an id completes.

**Cause.** The deposit read the wallet's former signing keys from the history, to [find its id in their accounts](deposit-repeat-after-rotation-back.md).

**Fix.** The chain [applies the id once per wallet](deposit-in-flight-from-another-account.md), so a deposit searches nothing before it signs.

**Cost.** That of the chain's rule.

**Test.** `WalletRepeatIT.depositWithAChosenIdCompletesDuringAGap` failed before the fix. It stands in for the gap by failing the reads of the wallet's first entry.
