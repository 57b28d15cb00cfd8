# A recovery reinstalled a stolen key after a rotation back to the first key

**Status:** fixed.

**Found by** an independent tester of the last fixes. A developer found the other three cases.

**How it showed.** A thief of the second key rotated to the wallet's first key. The owner's repeated recovery then installed the stolen key again, and exited with 0. Also:

- If the thief rotated back to the stolen key, the repeat passed for that of an unused key.
- A recovery signed a key that another one had installed, and a third perhaps replaced, after its history scan.
- In TypeScript, a rotation whose signer was replaced meanwhile completed although its new key had been used.

**Cause.** The ledger allows a rotation to any earlier key. Both SDKs took the address's key as the signing key to mean [never rotated](repeated-recovery-reinstalls-replaced-key.md), and a key's newest installation for its only one.

**Fix.** Both shortcuts are deleted: every rotation reads the whole history. A repeat succeeds only if the key's first installation is the wallet's newest request. A recovery signs nothing if one of its used ids has installed the key.

A rotation that was reported as `unknown` can still apply until it expires. Only a later recovery invalidates a recovery, and another client's rotation back to a key makes that key's signatures valid again.

**Tests.** `KeySequenceIT` and `sdk-typescript/test/key-sequences.test.ts` check seeded sequences of rotations, rotations back, recoveries, delayed requests and repeats against a model.
They failed before the fix, as did "a recovery does not sign a key" in `repeats.test.ts`.

**Cost.** A wallet's first rotation or recovery, and every repeat, also reads the whole history, and waits while a part of it is unavailable. The stolen key works until that read ends. A key that was just generated is [exempt](gap-blocks-first-rotation.md).
