# A delayed recovery reinstalls a key that the signing key has installed and replaced

**Status:** fixed in format 4.

**Found by** an independent tester of the SDKs, who saw one key installed twice in 7 of 32 races. A developer repeated it on real processes.

**How it shows.** A recovery to key A is signed, and delayed on its way. The signing key rotates to the same A, and A rotates to B. The recovery then arrives before its expiry, and A is the signing key again.
The recovery key still controls the wallet.

**Cause.** The SDKs check the history before they sign. Only the recovery key can use up the id of a recovery, and the ledger accepts any earlier key.

**Fix in format 4.** Each replacement of a signing key puts a fingerprint of that key into the replay window, and a recovery to such a key is inadmissible. A recovery that was signed earlier expires before the fingerprint does.
No client changes, and the nodes' index of rotations is deleted.

A key version that the recovery names was considered and rejected: a thief who holds the signing key could raise the version with every update, and no recovery would ever apply.
The rule first allowed a replaced key that had become the signing key again. The owner could then have made an escalated recovery admissible at each member's tick and inadmissible at the leader.

**Partial fix in format 3.** The history index also finds a rotation by its wallet and key. No node admits a recovery to a key that the index has, unless that is the signing key. A member drops one that it has escalated once the key is replaced.
A thief who sees the recovery cannot block it that way: he can install A, but only A can replace itself. The state and the rules of replay are unchanged.

**Failed attempt.** The leader also dropped such a recovery when a member forwarded it. That closed the remaining case for an honest leader.
But in the simulator, with the check disabled on the members as in 0.3.0, they accused the honest operator of censorship, and the chain seized its stake (`HealthyOperatorsAreNeverDeposed`, 3 of 3 scenarios).
Any wallet's owner could cause that during a rolling upgrade. A rule of the state machine would need a new format, and a stop of the whole network.

These options for clients were examined, and not built:

| option | defect |
| --- | --- |
| Recover to a temporary key, which checks the history and rotates to A | An interrupted or delayed recovery leaves a signing key that nobody has stored. |
| Derive a rotation's id from A, and let a recovery use up that id first | A permanent gap refuses derived ids, so [no key could be replaced](gap-blocks-first-rotation.md) after one. |

**Cost.** One fingerprint per rotation. A replacement before the upgrade has none. The caller of a refused recovery [waits for its expiry](refused-recovery-applies.md).

**Tests.** "a delayed recovery does not reinstall a key that the signing key has installed and replaced" in `sdk-typescript/test/key-sequences.test.ts` failed before the fix, on real processes. `CallScenariosTest` covers a restart, an escalated recovery and the thief.
`CallScenariosTest.forwardedRecoveryDoesNotReinstallAReplacedKey` failed in format 3.
