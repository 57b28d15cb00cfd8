# The page did not say what a new key ends

**Found by** a tester, in Chromium. Subscriptions stopped unannounced after a recovery, and "clearing its data would lose the money for good" was shown beside a saved recovery key.

**Cause.** Both texts predate grants, or assumed a new wallet.

**Fix.** Both forms say what happens to grants and holds before the change. The notice about unsaved keys depends on which of them are unsaved. A rotation can also end before every ledger knows the new key, which leaves received holds to the old one. So the page announces a replacing key until all have confirmed it, and warns meanwhile. That costs one more request per ledger, once per key and browser.

**Test.** `wallet-keys.ts`, "a new wallet hides its address...", and `wallet-grants.ts`, "the page announces a new key...".
