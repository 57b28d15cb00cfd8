# One feed for many wallets

## Problem

A custodial app followed each wallet with a watch of its own. 50,000 of them took 3.3 GB and filled the client's share of the node's pending calls, so its
payments timed out. Opening 33,000 wallets with recovery keys used up the ledger's allowance of unpaid results, for every other user too.

A feed must also be complete against a dishonest node. Per-wallet sequence numbers show a gap only once a later entry arrives, and never show a wallet that is left out.

## Options

| option | verdict |
| --- | --- |
| The node filters each update's results, with Merkle paths | No new state, but nothing proves that the filter dropped nothing. Not built. |
| The same, with every other leaf in redacted form | Complete, but shows the parties and amounts of all other payments. Not built. |
| The same, and the client compares all its wallets' heads now and then | 50,000 state proofs per comparison, and the client must know the wallets. Not built. |
| A majority of the members signs the filter's output | Each member scans the history for each cursor, and signs for each page. Not built. |
| **A hash chain per view key in the state** | Chosen. The client keeps one number per ledger. |

The chain links leaf hashes, not link hashes. A link hash is a wallet's `head`, with which a neighbor in the state tree could test a guess of the balance.

Backfilled updates are not executed, so the index cannot know which keys a wallet had. Hence the `FeedSegment` result: it names the entries, the results root
covers it, and its proof anchors a page of any age. The state's leaf is needed only to prove that a feed has not grown.

The first design let a revoked key read the events that it had got before. That would have weakened revocation: a key that leaks later would show the history.
The node now withholds them. A proof of the revocation would show the wallet's state, so the client instead reads a withheld entry from the history, where a
denial already needs a majority.

The operator's feed could have been the updates' whole results trees, with no state and the whole history. It would have been a second protocol in each SDK.
A view key that covers the ledger needs no client code, and starts when it is added. It was first a flag of `AddViewKey`; the encoding cannot extend a record that starts with a key.

The cursor was first a bare count. Another key's cursor, or one from before a declared base, then skipped events silently whenever the feed was long enough. It now carries 48 bits of the head.

## Quota

A wallet's first three entries may be its opening, a recovery key and a view key without using the shared allowance. The wallets themselves are rationed, so the
storage stays bounded. Exempting every key change among the first three would also have exempted a rotation, which `QuotasTest` expects to be rationed.

## Cost

`LedgerBenchmark 20000 2000 1`, with the view keys put into the state by a patch, on a busy machine. A member's CPU µs per debit, in three alternating runs:

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| The parent commit | 5.78 | 5.83 | 4.11 |
| No view key | 5.87 | 4.48 | 4.34 |
| One view key on all wallets | 8.15 | 6.58 | 6.59 |
| 16 keys per wallet, none shared; one shorter run | 54 | | |

The first two rows differ by less than the runs do, and allocate the same. The last rows include hashing the keys in each wallet's state, which is not new.

## Followers of single wallets

`followHistory` stays, and must not starve its client. Twenty payments beside 50,000 followers with a key each, with four nodes and the client on three cores; one run each:

| limit per ledger | payments' median; maximum |
| --- | --- |
| None | Timeouts |
| 4,096 watches, 256 concurrent reads | 1,774 ms; 7,111 ms |
| And 1,000 reads a second | 16 ms; 93 ms |

Bounding the concurrency was the wrong guess: a closed loop of reads, each with a signature, still takes every core.

## What remains

A wallet with 16 view keys that no other wallet shares makes each of its entries cost 16 segments, [ten times the usual execution](bugs/view-keys-multiply-update-cost.md). No limit of an update counts them.
A feed only for keys that ask for one, at most one per wallet, would bound that, but a view key would then silently miss the wallets that added it the ordinary way.
Feeds are [never removed](bugs/feed-flood-refuses-view-keys.md), since a cursor would change its meaning.
A revoked wallet costs its follower one escalated read per page.

## Independent review

After a takeover, an operator's feed narrowed to its own wallet without a sign. The ledger now revokes the key with an entry in that wallet, which the feed gets. A flag in the feed's state that fails the follower
was rejected: an operator can name anybody's public key as its ledger's view key, and could then stop that party's follower.

`DeclareBaseIT` confirms that a cursor of a voided event is refused, and that an earlier one gets the repaired entries. The changes to `TamperingTest` and `OpenApiTest` are as strict as before.

Beside another client's 3,000 followers of keys without a feed, the slowest of 2,241 payments took 108 ms, in one run.
