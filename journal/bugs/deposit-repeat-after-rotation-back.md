# A deposit id applied twice after a rotation back to the first key

**Status:** fixed. [A rule of the chain](deposit-in-flight-from-another-account.md) has since replaced this fix and its cost.

**Found by** an independent tester of the last fixes.

**How it showed.** A deposit from the second key's account timed out. After a rotation back to the first key, the repeat deposited from that key's account, and the delayed order applied too.

**Cause.** `DepositSender` skipped the [search of other accounts](deposit-repeat-after-rotation.md) if the signing key was the address's. It also gave each key one position in the order of keys, although a key can have several.

**Fix.** The shortcut is deleted. `SigningKeyHistory` lists the keys with duplicates, from one read. A deposit waits for every key that precedes the last installation of its account's key.

**Test.** `KeySequenceIT`, which fails with the shortcut.

**Cost.** Every new deposit with a chosen id reads the whole history, also in a wallet that never rotated. One without an id reads none.
