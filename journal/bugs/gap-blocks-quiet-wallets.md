# After a permanent gap, a wallet with few entries could not deposit or use the web page

**Status:** fixed. Its [statements](gap-blocks-statement.md) stay blocked.

**Found by** an independent tester of the clients.

**How it showed.** One of a wallet's newest entries was lost. A deposit without an id exited with 4. The web page showed no balance, and no panel to replace a stolen key.

**Cause.** Both began with a page of the newest 64 or 25 entries, which a node refuses if it lacks one.

**Fix.** Both read the wallet's state without entries. A deposit follows the history from there, and its repeat first tries the newest entry. The page loads its history separately.

**Failed attempts.** None.

**Tests.** `WalletRepeatIT.depositOfAShortHistoryAndItsRepeatCompleteDuringAGap` and "a key is replaced although" in `web/test/wallet-keys.ts` failed before the fix.

**Cost.** One more read when the page unlocks, and up to two more for a deposit's repeat.
