# A replaced key charged the mandates and holds that its wallet had received

**Found** by a tester's script `replaced-key-charges-mandates`: after `wallet recover`, the old gateway charged a mandate and captured a hold, and the new key got `no_grant`.

**Cause.** A grant names a bare key on the payer's ledger, and a rotation changed only the payee's ledger.

**Fix.** The new key sends its own ledger one `AnnounceKey` per ledger. Each queues a `KeyNotice` in the channel, and the destination saves a `KeySuccession`, which decides who acts for a replaced key
([rules](../../docs/grants.md#a-payees-new-key)). No grant's row changes, so its encoding and scope of ids stay, and a notice costs the same for any number of grants.
The channel orders the notices of one wallet, so a thief can neither replay nor overtake one. A notice lists only keys that have signed for the wallet, or a payee could install an arbiter's key and claim its holds.

| rejected option | reason |
| --- | --- |
| Refund at the payee's ledger | Covers neither a grant without a payee nor a release |
| Every rotation notifies all ledgers by itself | One free request would cause a message per ledger, with no quota and no limit on a backlog |
| The client brings each ledger a certified proof | Requests would need certificate checks on every path, a proof expires with its epoch, and a ledger that is down would need a repeat |
| The replaced key signs its own retirement | A recovery may not have that key |
| Rewrite the grants' keys | Unbounded work per update, and a new scope would let a repeated capture pay twice |
| Pass on a grant without a payee | A thief's second wallet, or another ledger's dishonest majority, could take its money |

**Cost.** A rotation sends one unpaid request per ledger, and waits up to 10 s for one that is down. A grant without a payee pays no more after a rotation. A call that finds no grant makes one more lookup.
A ledger trusts the notices of other ledgers: a dishonest majority there can stop or end any grant, and charge one to its fixed payee, until that payee announces a replacement itself.

**A tester of this fix** found three ways past it, each with a script and now a test in `KeySuccessionTest`:

| script | cause | fix |
| --- | --- | --- |
| `full-succession-keeps-stolen-key` | A succession with 64 keys dropped those of a new notice | A notice's keys come first |
| `sixteenth-key-survives-recovery` | A thief's rotations displaced the newest of 15 proven keys | The signer of the previous notice counts as replaced too |
| `payee-thief-captures-after-recovery` | The payee's claim overrode every other, so a seller with an arbiter's stolen key captured the escrow | It does only if the key was the payee's before the grant's creation |

A later script, `announced-rotations-displace-stolen-key`, pushed the stolen key out of a full succession with 66 announced rotations. A full succession now drops its newest claims, and not its oldest.

**Still open.**

- A key that a rotation installed before format 5 is announced only once it has signed a request of its wallet in format 5. A recovery before that leaves it its grants: the state has no evidence that it was the wallet's.
- Through a second wallet, a thief can still stop or end a grant whose payee is not the recovered wallet. The payer's ledger cannot tell which wallet the payer meant.
- A ledger forgets a notice on which no grant depends after about 8,192 later ones, and a grant that is made for that key afterwards works for it.
- A full channel to a ledger that is down refuses the notice (a tester's `full-channel-refuses-key-notice`; a thief needs 96 splits). `recover` exits with 4, and the replaced key charges there until its repeat. Room reserved for notices could be filled by other wallets' notices, and one delivery must drain the backlog; no fix was built.
- A succession holds 64 keys. If 46 earlier ones still have grants, as after an earlier theft, a thief's rotations can push the next stolen key out.
- A client of release 0.4 announces nothing. The next rotation by a newer one does.

**Tests.** `KeySuccessionTest`, with expected failures for the first four; `GrantsIT`; `grants.test.ts`.
