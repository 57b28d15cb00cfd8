# Session signing keys in place of request tags

[Request tags](request-tags.md) had two defects with one cause: a MAC convinces only its recipient.

- A wallet and a dishonest leader could commit an [unsigned request](bugs/unsigned-request-fails-audit.md), and the audit then failed for good.
- A member could rely on tags only with every member's confirmation. With one member down, each of the others checked every signature, at 2.4 times the CPU per transfer.

Now a wallet delegates to a client's Ed25519 key, which signs one root over the transfers that leave together. The protocol is in [docs/protocol-sessions.md](../docs/protocol-sessions.md).
That deleted two peer messages, a call, a stage of `UpdateIngest` with its timeout, a sync per update, a tuning constant, the X25519 code and the audit's special finding.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| When the session signs | As a batch leaves for a node, so nothing waits | In a window per ledger: up to 10 ms more for every transfer |
| Whether the wallet still signs | Yes. Stored, prepared and escalated requests are as before, and any refusal can fall back on that form | Skipping it saves the client about 15 µs, but a request would have no signature until it is sent. Not built |
| Where the delegation is | In each request: 105 bytes, and no state | In the ledger's state: 32 bytes or fewer per request, but a new action, a quota, and a commit before the first use. In a cache that peers ask for: validity would depend on it |
| What the session's leaf covers | The signer and the request | The request alone. A leader could then attach the delegation of a wallet's new key to a request of the replaced one |
| The cache's entries | Whole hashes | The 64-bit fingerprints of tags. A leader now relies on the cache too, so guesses would be free, and a hit would convict it |
| Who delegates | A `Wallet` at its second transfer within 120 blocks | Every wallet: one that pays once would cost a second signature |
| Tags on the locked path | | Keeps the unsigned request, and cannot convict the voters for a forgery |
| A Java client of 0.4.0 | Its call for a member's key is `malformed`, so it never tags. One that tags already must be restarted | Decoding and ignoring tags: code for old programs only |

The thresholds (3 signatures, 32 transfers, 120 blocks) come from the unit costs, and were not varied.

**Stores of format 4.** An uncommitted update may have been accepted by tags, and committed elsewhere. `ConfirmedUpdates` still reads those records, so that the upgrade neither drops such an update nor convicts its voters.

## Measurements

`benchmarks/measure` on a 32-core EPYC virtual machine, this change against its parent, alternately. All these runs passed the promise check.
"Member down" is `one-ledger` with quorums of 5, and a member of ledger 0 killed after 9 s.

| Case | Transfers/s with tags | With sessions | Server µs with tags | With sessions |
| --- | --- | --- | --- | --- |
| `one-ledger` | 66,714; 84,359; 79,589 | 84,167; 75,587; 81,337 | 232; 196; 207 | 155; 176; 162 |
| `efficiency`, 16 cores | 59,588; 44,205; 63,747 | 80,214; 61,314; 83,762 | 189; 234; 187 | 145; 185; 136 |
| Member down | 42,122; 41,937; 40,827 | 59,484; 56,252; 59,032 | 494; 486; 504 | 188; 206; 187 |
| `tiny-updates`, p99 in ms | 271; 266; 264 | 270; 261; 261 | 6,330; 5,676; 5,367 | 6,169; 4,980; 5,078 |

The host withheld 63 to 143 CPU seconds from each round of the first three cases with tags, and 1 to 28 from those with sessions, so the ratios may flatter the change.
`one-ledger`'s rate is unchanged within the noise: half of the cores are idle, and signatures no longer limit it. With a member down, 14 of 32 cores are busy.

Single runs on 16 cores that other programs starved showed nothing: 9,860/s with tags and 9,046 with sessions while a member was down, and 7,747 against 1,764 without a fault.
In that last run the generator itself was 2 s late, and 26 transfers missed P2's deadline.

A network of 0.4.0 with 125,000 tagged transfers was upgraded, then served this release's Java client and that of 0.4.0 at about 4,000 transfers/s each, and passed the audit.

## What a tester found

- [An expired delegation read outcomes](bugs/expired-delegation-reads-outcomes.md).
- The first version signed the verdict against the voters at once. A member that lost its disk across the upgrade had also lost its confirmations, and could help to convict one that had voted by tags.
  That verdict waits for the member's report again (`upgradedMemberThatHasConfirmedSignsNoVerdictAgainstTheVoters`).

## Costs

- **Bytes.** A delegated transfer has up to 274 more than a plain one, on the wire and in the log. A tagged one stored 42 more.
- **A leaked session key** needed a dishonest leader. Now its thief needs the delegations, from the client's memory, a participant or an auditor.
  In exchange it can only submit transfers, which also return the outcome of a used id, from one ledger's wallets, for at most 180 blocks. A tag could stand for any action but a key change, for 420.
- **Wallets that pay once** gain nothing and cost nothing more. A majority must check one signature of each, whatever the design. The gain starts at the third transfer in 120 blocks.
- **A client with one wallet per process** gains nothing, and had little from tags.
- **A forged request** can cost a node two checks in place of one.
