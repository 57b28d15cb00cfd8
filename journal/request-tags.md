# Request tags in place of the members' signature checks

Ed25519 checks of requests were the largest cost: 118 of 296 server µs per transfer in `efficiency`, and 200 of 380 in
`one-ledger`. The leader and a majority of the members checked each signature. No faster library is available. [Session keys](session-keys.md)
replaced these tags in format 5.

## The plain design stalls a freeze

The first sketch copied [delivery tags](delivery-macs.md): a member prevotes once its own tags are valid. Take members A and B,
honest, and D. A dishonest wallet sends an invalid signature with a valid tag for A alone, a dishonest leader proposes it, and D
falls silent. A reports the update, and B refuses it.

- A cannot drop it. For all A knows, B lies, D is slow, and the update is committed.
- B cannot endorse it. For all B knows, A lies, D is slow, and the request is a theft.

No rule at the freeze helps, since each sees what it would see in a run where giving in is wrong. A delivery escapes this because its source can
prove it; a dishonest wallet proves nothing. So a member must know **before** it prevotes that the others can follow it.

## Safety argument

A member *confirms* an update after it has authenticated every request, by tag or signature, and has synced the update's id.
It *relies* on tags only with every member's confirmation.

1. **No forgery.** A tag counts only under a session that the request's signer has signed. Its key is shared by that session and one
   member, and it covers the digest and the signature. Execution still decides whether the signer may act, so replacing a key ends its bindings.
2. **No saved update is dropped.** A confirmed update enters the log after reliance, after all checks, or as a freeze's selection; never with a
   deferred check. So no later check removes it, and a restart skips its checks. If one honest member has not confirmed, nobody relies, and the
   old argument for shared checks holds.
3. **A freeze ends.** An honest report lists an invalid signature only after reliance. Then every honest member has the id on disk, and endorses the update unchecked.
4. **No honest node is convicted.** An honest leader checks every signature, and a verdict for a request's signature names the voters only if its signer never confirms the update, so that nobody relies.
5. **A wallet alone causes nothing.** With a valid signature and invalid tags, a member checks that signature and confirms as usual.
6. **A withheld confirmation is a withheld prevote.** The leader's timeout leads to the locked path, where members check signatures.

What is lost: a request that a
wallet and its leader have committed without a signature is not provably the wallet's; the log proves only the leader's fraud.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a confirmation covers | All requests of the update, so every member checks the untagged ones | A subset that the leader names keeps shared checks for the rest. It needs a stored bitmap, and a rule against two subsets; at 10% misses it saves 0.1 checks |
| When a member confirms | After a sync | At once, like an echo: a crash between confirmation and append brings the stall back |
| Where the update waits | Before execution, in `UpdateIngest` | In the log, which overlaps the trip with execution, but needs a third kind of unchecked update in the signing rules |
| Locked path | No tags | It exists to go on without one member, and confirmations need all |
| Binding | The last sibling of every tagged request: 32 stored bytes and no signature. Restarts, evictions and new members heal by themselves | A binding in some requests needs the client to know the members' caches |
| Members' public keys | Unsigned answers. A false key only invalidates tags | A registry field |
| Verdict | One against the proposer, and a second against the voters by each member that has not confirmed | Only one of the two per member: they then differ, and a leader can arrange that to escape. Only the first: see the review |
| A session's *signing* key, to which wallets delegate | | It needs no confirmation and would spare the leader's check too, but only by one signature over many wallets' requests. That helps gateways and the load generator, and no independent wallet |

## Measurements

`benchmarks/measure efficiency --cores 16`, on a 32-core EPYC virtual machine, 8acc1e43 against its parent, alternately. All runs passed the promise check.

| Run | Transfers/s, before | After | Verifier µs, before | After | Server µs, before | After | Generator µs, before | After |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 55,936 | 30,993 | 103 | 77 | 228 | 315 | 40 | 81 |
| 2 | 44,736 | 50,932 | 118 | 57 | 269 | 217 | 46 | 54 |
| 3 | 47,029 | 63,043 | 114 | 49 | 260 | 186 | 45 | 45 |

The host withheld 112 CPU seconds from "after" in run 1, and 63 from "before" in run 2. The verifier's cost halves. The median rate rose by 8%, which is inside the noise.

Single runs on 12 cores of a busy Xeon, of one commit whose SDK does or does not tag:

| Workload | Transfers/s, without | With | Verifier µs, without | With | Server µs, without | With |
| --- | --- | --- | --- | --- | --- | --- |
| `one-ledger` | 32,648 | 39,926 | 156 | 64 | 287 | 196 |
| `efficiency` | 24,905 | 26,933 | 180 | 96 | 400 | 342 |
| The same with 1.5 million wallets and `sender_zipf` 0.5 | 15,988 | 25,439 | 262 | 184 | 562 | 379 |

The last row shows no gain. Its runs were a quarter of an hour apart, the core threads also fell from 169 to 107 µs, and the verifier's share stayed at 47 to 49%.

A profile on that machine shows what tags cost: 5.7% of the generator, and about 3% of a node. What remains of the verifier is mostly the leader's check.
A tag takes 0.85 µs there, a key agreement 200 to 235, and a signature check 55 to 65.

## Where tags gain nothing

- **Senders that seldom repeat.** A key's first two tagged requests cost a check at every member. With under 40% repeats the SDK sends no tags.
  `national.json` has 15 million wallets, so expect little there.
- **Small updates**, under 13 to 15 signatures: a sync and the confirmations would cost more. That threshold is an estimate.
- **The locked path.** After a member fails, the others check every signature as before. A network that is sized for tags has less slack then.
- **Independent wallets gain less than these runs show.** The generator has one session for all of its wallets. A wallet with its own pays a key agreement
  at each member, about four checks, and the SDK starts only after 33 requests.

## Why a check seemed slower in a node

It took 45 to 60 µs in a node and 31 to 43 alone. The guess was key objects, JNI and wake-ups. A profile of a loaded node's verifier threads refutes that:
89% is inside the provider's `verify`, and 84 points are its curve arithmetic. Importing and releasing the key is 1.9%, hashing 2.4%, the cache of valid checks 2.4%, and parking 1.9%.
The same loop alone took 53 to 73 µs while other programs kept the machine busy, so the gap comes with load on the machine, probably from shared physical cores. Nothing was changed.

## Tests

`RequestTagScenariosTest` fails with each of eight planted defects: no binding, any tag, no expiry, no confirmations, a confirmation that is not stored, a restart that checks again,
a verdict against the voters, and a rejection that forbids the endorsement. Five are in `tools/check_simulator_mutants.py`.

## Independent review

No theft, lost commit, permanent freeze or honest conviction was found. Four things were weaker than before, and e24899e9 fixes them.

| Finding | Fix |
| --- | --- |
| The voters for a plain forgery kept their stakes, which release 0d0bfe35 took | The second verdict. No honest member confirms a forgery, so the honest majority signs it. It waits for the member's report, which shows a durable freeze and an intact disk, and is omitted if the confirmation's slot was reused |
| A captured quorum could add any `batchPath` to a theft. The audit still failed, but excused the members, and dropped the finding if the replay failed later | The finding names both explanations and stays. A path without a sibling stops the replay as before |
| A client with a session bound a recovery key at its first signature. The session's key then stood for that key for an hour | A key change binds no key |
| The simulator's checkers accepted a wallet's tags after the session's expiry | They compare it with the update's chain height. Otherwise they are no exemption: they accept only the exact request that the wallet tagged |

Checking every signature before a vote would also restore the conviction. It was rejected: members vote for committed heads and co-sign ancestors unchecked, and each missed case convicts an honest one.

A review of the second verdict found one honest conviction. A member was frozen in an epoch whose handover the chain lacked, and still voted in the next.
A false report extended the old selection to an update of the new epoch, which that member alone had confirmed. It skipped the checks as for an endorsement, and voted.
A selection now ends with its epoch (`selectionOfAnEarlierEpochSkipsNoCheckBeforeAVote`). Reading found none through a view change, a restart, a catch-up or a lost disk.
An undetected rollback can lose a confirmation and so yield a false verdict; the fault model counts that member as Byzantine.

Two costs remain. A wallet and its leader can make the audit fail for good, with no conviction unless a member checks that signature.
And a wiped member cannot endorse such an update, so its freeze needs a declaration if the wiped and the dishonest members are a majority.

**Latency.** The confirmations travel beside the echoes, and add about 4 ms, not a trip of 20. These runs had 8 operators on 12 cores, a 40 ms round trip and 4,000 transfers/s
from one ledger. "Without" sets `confirmationCostChecks` to a million. All passed the promise check; the third pairs ran on an overloaded machine.

| Members | p50 ms without | With | p99 ms without | With | Server cores without | With |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 223, 222, 314 | 227, 225, 310 | 259, 260, 483 | 263, 260, 458 | 4.0, 3.9, 3.1 | 3.5, 3.2, 2.6 |
| 7 | 234, 229, 396 | 238, 234, 308 | 286, 270, 674 | 299, 273, 442 | 5.0, 4.7, 3.7 | 4.2, 4.2, 3.1 |

**A member killed at the peak**, of 5, in single runs on those cores. All passed the promise check, with no freeze and no other leader of the loaded ledger.
A saturated ledger fell from 36,600 to 18,800 transfers/s; without tags, from 23,600 to 19,400. At 28,000 offered, it served 18,500 to 20,300
until about 20 s after the restart, and then all again. So size a network for its rate without tags.

**Simulator.** 240 ad hoc seeds held confirmations back during a crash of the leader or of all nodes, a resignation, a freeze or a wiped disk, with 3, 5 and 7 members. None failed.
Random seeds are weak here: 120 missed the mutant without a binding. With every attack replaced by `forgeTags`, 150 seeds caught that one and "any tag is valid",
but not the other three of the five. Only the scenarios guard those.
