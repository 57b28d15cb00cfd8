# The repeat of a paid withdrawal was a conflict after a key rotation

**Status:** fixed.

**Found by** an independent tester of the TypeScript SDK.

**How it showed.** A withdrawal without an account, a rotation, and the same call again gave `ConflictError`. The command line advised a new id, which would withdraw twice.

**Cause.** The default account is that of the current signing key, so equal arguments made another action.

**Fix.** In both SDKs, a conflict of a withdrawal without an account reads the saved outcome. It is the repeat if it has the amount, and its account is the address's key or a key that the history shows as a signing key.
Ignoring the account altogether would have reported a withdrawal to a third party as this one. The text of a conflict now says to check the id's status.

**Test.** `sdk-typescript/test/repeats.test.ts`, "the repeat of a withdrawal"; it failed before the fix.

**Cost.** Such a repeat reads the history up to that key's entry.

**Java.** The rule applies to `withdrawFunds(id, amount)`: `WalletRepeatIT.withdrawalAndDepositRepeatAfterARotation`.
