# The page did not say what a new key ends

**Found by** a tester, in Chromium. Subscriptions stopped unannounced after a recovery, and "clearing its data would lose the money for good" was shown beside a saved recovery key.

**Cause.** Both texts predate grants, or assumed a new wallet.

**Fix.** Both forms say what happens to grants and holds before the change. The notice about unsaved keys depends on which of them are unsaved.

**Test.** `wallet-keys.ts`, "a new wallet hides its address...".
