# A revocation that was still retrying undid a later addition

**Status:** fixed.

**Found by** reading, as a lead. A developer reproduced it on a real cluster.

**How it showed.** A revocation's request was delayed, and a later `addViewKey` of that key completed. The revocation then signed the next id and applied, although a completed call overrides every one that was signed before it.

**Cause.** A revocation was [exempt](retrying-key-change-undoes-later-one.md) from stopping at a conflict. It cannot tell a later addition from an abandoned earlier one.

**Fix.** The exemption is deleted in both SDKs. Such a revocation fails with a conflict, which says to repeat it.

**Tests.** `WalletRepeatIT.retryingRevocationDoesNotUndoALaterAddition`, and "a revocation that is still retrying" in `repeats.test.ts`. Both failed before the fix.

**Cost.** A revocation that an abandoned addition overtakes must be repeated, as a recovery must. The key reads until then.
