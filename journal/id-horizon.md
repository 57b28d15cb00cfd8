# Ids that need no history

**Problem.** The state forgets an id after 63 blocks, so a member needed the whole history to vote on any request. Payments waited while most members backfilled, and for a day after an update was lost everywhere,
because nothing bounded how far ahead a client had dated an id.

**Rule.** An id that has left the window was either dated at most 60 s after its update, or is recorded as its wallet's future id. So a version 7 id that is dated after both
bounds is in the window or unused. The same argument with the end of a replica's gap in place of the horizon admits older ids, such as those that a backend created hours ago.

| option | verdict |
| --- | --- |
| Refuse ids that are dated ahead | Breaks clients with a wrong clock, and those whose random ids look like version 7. |
| One future date per ledger | One request would disable the rule for every wallet. |
| **One future date per wallet, in a tree beside the wallets** | Chosen. `WalletState` cannot gain a field. An absent wallet has no row, so it may use such an id only to open. |

**Trap.** A member checks an id before it executes the update, and that update can expire the very bucket that holds the id. The horizon is therefore taken at the node's chain height, not the state's.
`IdHorizonTest.everyUsedIdIsInTheWindowOrNeedsTheHistory` asks in that order.

**Upgraded ledgers.** Formats 1 to 3 recorded no dates. Their ids keep the earlier assumption of a clock at most a day ahead, and it matters only to a replica that lacks those updates. A replica with the history still looks up every id.

**What still needs the history.** Derived ids of version 8 and random ones: payment requests, named batches, view keys and recoveries.

## The window's size

2^24 fingerprints for 64 blocks of 10 s capped a ledger at 26,200 requests a second.

| option | verdict |
| --- | --- |
| Keep a fingerprint for fewer blocks | Released SDKs sign an id again on the strength of the 63 blocks. |
| **2^26 fingerprints** | Chosen: 104,857 a second. A full window takes 1 GiB of snapshot, by calculation. |

The window alone was run once with a million random fingerprints per block for 70 blocks, on a shared machine. It held 64 million in 1,983 MB of heap, at 1.3 µs per id for lookup, insertion and removal.
The slowest expiry of a bucket took 242 ms within one update, so a ledger at that rate needs a lazy removal. No node has run with such a window, and one with a smaller heap runs out of memory before the limit.

The index has 25 bits for a row, so one chain height holds at most 2^25. Only an outage of the chain reaches that.

## The lookup before signing

The SDKs asked a majority of the members before they signed a chosen id. Every honest member checks the same before it votes, so a dishonest leader gains nothing from a second signature.
`ForgottenIdTest.dishonestLeaderGainsNothingFromADatedIdThatIsSignedAgain` has the leader and two of five members propose and sign a repeat, as a request and as a row, with dates up to 400 days ahead and with two honest members on a snapshot.
