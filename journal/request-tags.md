# Request tags in place of the members' signature checks

Ed25519 checks of requests were the largest cost: 118 of 296 server µs per transfer in `efficiency`, and 200 of 380 in
`one-ledger`. The leader and a majority of the members checked each signature. No faster library is available. The protocol is in
[docs/protocol-tags.md](../docs/protocol-tags.md).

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
4. **No honest node is convicted.** An honest leader checks every signature, and a verdict for a request's signature names only the proposer.
5. **A wallet alone causes nothing.** With a valid signature and invalid tags, a member checks that signature and confirms as usual.
6. **A withheld confirmation is a withheld prevote.** The leader's timeout leads to the locked path, where members check signatures.

What is lost: a member that votes for a forged request keeps its stake, as it already did if it only prevoted. And a request that a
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
| Verdict | Proposer only, for any request's signature | Convicting voters unless the member has confirmed: members then sign different verdicts, and a leader can arrange that to escape |
| A session's *signing* key, to which wallets delegate | | It needs no confirmation and would spare the leader's check too, but only by one signature over many wallets' requests. That helps gateways and the load generator, and no independent wallet |
