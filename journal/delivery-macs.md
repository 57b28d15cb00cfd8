# MACs in place of a delivery's signature checks

With 400 ledgers nearly every cross-ledger transfer is a delivery of its own. Its unanimous certificate cost 5 signature
checks at the destination's operator and 15 at its members. The protocol is in
[docs/protocol-channels.md](../docs/protocol-channels.md#delivery-tags).

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Keys | The verifier derives one per signer and hands it over on request. Nothing is stored, and a restart changes no key. | Key agreement needs a second key pair in the registry. Keys per connection would be lost at each reconnect. |
| Who still checks | The destination's operator, so that an invalid signature in a proposal proves its fraud. | With tags for the operator too, a source member could make an honest operator propose what its members refuse. |
| Shared checks | Only for requests. | See the first hole below. |
| Votes | Accept tags, and nobody is convicted for a delivery's signature but the operator. | See the second hole. |
| Fetching a saved update that fails the check | Delivery signatures are ignored once the epoch's end is decided. The member that refuses the update also ends the epoch. | Proving that it is saved: a response is limited in bytes and may reach neither a certificate nor the base. |
| Transport to the members | A message before the proposal, in the same flush. | A field of the proposal, as first built: the transport encodes a broadcast once, and this made it once per member. |
| HMAC provider | Corretto: 0.5 µs per tag with C2 and 0.7 µs with C1 alone. | The JDK's: 0.5 µs and 3 to 5 µs. A delivery needs 50. A signature check took 47 to 66 µs in the same loop, on a loaded machine. |

## Holes in the first design

A dishonest source member can tag an invalid signature of its own, and a dishonest destination operator can include it.

1. **Tags and shared checks do not mix.** One honest member accepts the signature by its tag; another has no tag and
   defers the check; the update is unanimous. Before it reports, the second member finds the signature invalid. If it
   drops the update, a saved update is lost. If it keeps it, it would equally keep a forged delivery that no honest
   member has accepted, and with two dishonest reports that becomes the base. So no member defers a delivery's
   signatures, whatever its settings, and a delivery with no tags costs its members 25 checks where it cost 15.
2. **Real checks before a vote are not enough to keep honest members from conviction.** A member also votes for a
   certified head, which it may have fetched unchecked, and co-signs the ancestors of a lock. Each would need its own
   list of unchecked signatures. Instead nobody signs a verdict for this fault. The price: a member that votes for a
   forged delivery keeps its stake, as it already did if it only prevoted. At first an operator could get the same for the
   voters on any invalid update by adding an invalid delivery signature; members now execute such an update before they
   refuse it ([protocol-review.md](protocol-review.md#second-review)). The operator is convicted by the reports, so not if an honest member
   had already reported another verdict and the dishonest ones withhold theirs.
3. **The audit** would have failed such a ledger for good. It now allows a minority of invalid signatures per delivery.
   Its channel check compares the delivered header with the source's history, which no signature can replace.

The switch `deliveryTags`, since deleted, therefore only decided whether a member sent tags. Every node accepts and relays them.

## Measurements

`tarnwell-lab run` with 30 operators of equal size, quorums of 5, 15,000 wallets, 0.5 reads per transfer and 30 timed
seconds. The commits before and after ran at the same time on 8 cores each, of a machine with a load average of 60 to
120 on 32 cores. A temporary counter in `Verifier` counted the checks of all servers.

| Run | Checks per transfer, before | After | Server CPU per transfer, before | After |
| --- | --- | --- | --- | --- |
| 900/s, one update per 150 ms | 23.6 | 11.7 | 5,535 µs | 4,834 µs |
| The same with the cores swapped; both starved, p50 over 1 s | 20 | 11.6 | 3,791 µs | 3,529 µs |
| 300/s, default pacing, the JDK's HMAC and tags inside the proposal | 38 | 26 | 17,015 µs | 17,748 µs |

Twelve checks fewer are about 450 µs at the roofline's unit cost. The CPU figures agree with that at 900/s, but are single
runs whose noise is about as large. At 300/s the fixed cost of updates dominates and no gain showed. A first run with 60 operators at
600/s on 8 cores was overloaded and measured nothing. Latency was not measurable on that machine.

## Simulation

`FORGE_TAGS`, `FORGE_CERTIFICATE`, `WITHHOLD_TAGS` and `CORRUPT_TAGS` attack this path. Seeds 6,001 to 8,000 pass; 108 of
them save an invalid signature, and in 147 a member finds one.

Two weakened rules test the attacks. Treating an invalid delivery like any invalid update failed at seed 18, on liveness.
Accepting every tag passed 300 seeds at first, because the attacker rarely altered another signer's signature. With
`FORGE_CERTIFICATE` added, it fails at seed 16.
