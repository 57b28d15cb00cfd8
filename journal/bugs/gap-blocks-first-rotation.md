# After a permanent gap, no signing key could be replaced

**Status:** fixed for a key that was just generated. A rotation to an existing key file [stays blocked](gap-blocks-rotation-to-existing-key.md).

**Found by** an independent tester of the clients. No release had it.

**How it showed.** Every copy of some old updates was lost, and 3 days passed. `wallet rotate-key` exited with 4, while `wallet pay` completed. A recovery is [refused in that state](history-gap-refuses-derived-ids.md), so nothing could revoke a stolen key.

**Cause.** Since [another fix](recovery-reinstalls-stolen-key.md), every rotation searched the whole history for its new key.

**Fix.** No history can hold a key that the caller has just generated, so that rotation skips the search: `Wallet.rotateToNewKey` in Java, and `isNewKey` in TypeScript.
The command line uses it when it has written the output file, and the web page when it starts a replacement. Every repeat still searches, so none reinstalls a stolen key.

**Tests.** `WalletRepeatIT.rotationToANewFileCompletesDuringAGap` and "a rotation with isNewKey" in `repeats.test.ts`, which failed before the fix, and "a key is replaced although" in `web/test/wallet-keys.ts`.
They stand in for the gap by failing the reads of a wallet's first entry.

**Cost.** None.
