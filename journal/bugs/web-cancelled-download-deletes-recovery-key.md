# The web wallet lost keys that it had created

**Status:** fixed.

**Found by** a reader of the code, as a lead. A developer and an independent tester of the clients each reproduced it in Chromium against a real cluster.

**How it showed.**

1. With downloads blocked, "Save recovery key" deleted the only copy of that key and removed the notice. Only that key can replace itself, so the wallet had no usable recovery key for good.
2. After a rotation with a blocked download, nothing asked to save the new key, and the old file no longer worked.
3. A recovery whose answer was lost, followed by a reload, left the wallet with a signing key that nobody held. A second recovery repaired it.
4. The page never asked for persistent storage, so a browser could evict its keys. No eviction was provoked.

**Cause.** `downloadKeyFile` took a click on a link for a saved file. A page gets no signal about a download. The recovery stored its key after the ledger's answer.

**Fix.** A created key stays in `localStorage`, with the notice, until the user chooses a file with the same text, in the notice or by importing it. That includes a rotation's key. A recovery stores its key
before it signs, and the start page offers that key after an interruption. Each unlock calls `navigator.storage.persist()`.
A view key's file is still only downloaded: the owner can revoke it and create another.

**Tests.** `web/test/wallet-key-retention.ts`; the first four failed before the fix.

**Cost.** One more step per key. Until then the encrypted recovery key stays in the browser. A browser may deny persistence, and offers none without TLS, except on localhost.
