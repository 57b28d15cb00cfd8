# A delayed recovery reinstalls a key that the signing key has installed and replaced

**Status:** open.

**Found by** an independent tester of the SDKs, who saw one key installed twice in 7 of 32 races. A developer repeated it on real processes.

**How it shows.** A recovery to key A is signed, and delayed on its way. The signing key rotates to the same A, and A rotates to B. The recovery then arrives before its expiry, and A is the signing key again.
The recovery key still controls the wallet.

**Cause.** The SDKs check the history before they sign. Only the recovery key can use up the id of a recovery, and the ledger accepts any earlier key.

**Why it is open.** No client can withdraw the signature. If the signing key could, so could a thief.
The ledger would have to remember former keys and refuse them, which changes the state's format and the rules of replay. That was not attempted, because no time was left to test it.

These options need no new rule. They were examined, and none was built:

| option | defect |
| --- | --- |
| Recover to a temporary key, which checks the history and rotates to A | A is never reinstalled, but an interrupted or delayed recovery leaves a signing key that nobody has stored, even where A alone was installed. |
| Derive one id from A's seed, for both signers | A thief who sees the recovery in flight can use up its id. |
| The leader searches the wallet's recent entries, and does not propose the recovery | Members of 0.3.0, and those without these entries, would take that for censorship. |

**Test.** "a delayed recovery does not reinstall a key that the signing key has installed and replaced" in `sdk-typescript/test/key-sequences.test.ts` is expected to fail.
