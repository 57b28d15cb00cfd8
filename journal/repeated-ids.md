# Paying once per id

A ledger's state forgets an id 63 blocks after saving it. A dishonest leader could return the old outcome of a repeated id, keep the
new signature, and apply it later. So a client must know that an id is unused before a second signature leaves it.

| option | result |
| --- | --- |
| Trust the node's index | Unsafe, as above. |
| Scan the verified history per payment (released) | Quadratic: 2,000 payments took 9 s and 4,000 took 49 s. Proving 9,000 expiries gave 103 answers in 100 s. |
| Keep an index of the history in the client | Designed and not built. It is flat within a process, but every command-line call scans again, and rejections are in no history. |
| A majority of members signs that the id is absent (chosen) | One round trip, shared by up to 1,024 ids. Five groups of 4,000 concurrent payments took 0.92, 0.62, 0.60, 0.45 and 0.35 s; 9,000 expiries took 0.39 s. It needs a majority of members that the client can reach. |

The figures are single runs on 8 operators over loopback, on a shared machine.

## Defects, and how they were missed

- **A stale height.** The expiry came from the chain and the proof of absence from the ledger's header, and nothing compared the two. The
  fake ledger of the tests had one height for both. The proof must now reach `expiry - 60`.
- **"Not open" skipped the check.** It was a majority's unsigned word, and a lagging honest member completed that majority. No test had a
  funded wallet denied. Only signed absence counts now.
- **`expired` was final for the signature and not for the id.** The test of the command line asserted that a repeat pays. A `Cancel` now uses
  up the id before the status is reported, so it holds from any machine. A local record would have held on one.
- **`completed` for an unpaid withdrawal.** Only `withdrawFunds` waited for the payout; four other paths ended at the entry. All paths now end in one method.
- **Two equal orders, one applied.** Both had one nonce and so the same bytes. Every test used different amounts. Orders have ids now.

## Pending files

They only let `getStatus` prove an expiry. Writing one before each of 4,000 concurrent payments cost 2.5 ms of CPU per payment, rising to
5.0 ms after 20,000, two thirds of it in file system calls. A request is now stored beforehand only if it is the wallet's only one, and
otherwise when it times out: 0.5 ms per payment.

## Batches

Row ids derive from the batch id, the recipient and its occurrence, so no journal is needed. Ids from the row number would pay the last row twice
after an insertion; ids from the whole content would pay twice after a corrected amount. 20,000 rows to 8 ledgers took 4.1 s in a new JVM and
2.2 s in a warm one; the repeats took 1.9 and 1.0 s.

A rejection uses up its id. A batch therefore checks the balance first, and payment requests and refunds move to a next id after a proven failure.

## Key changes

The first version signed a key change again, under an id with more work, when a node answered `RATIONED`. That answer proves nothing, and the first
signature stayed valid, so a leader could restore a revoked view key. The author judged the duplicate harmless because the actions are idempotent; a
review showed that their order matters. Only `Open` is signed again now.

## Shared signatures and the client's clock

Two later faults let a leader hold a signature that outlived the ledger's memory of its id.

The SDK signed a repeated id while it asked the members, to save a round trip's wait. A concurrent payment shared that signature, and its Merkle path
held the hash of the unsent request, whose content the leader knew. Now the proof comes first, and a request that its caller may never send is
signed alone. Pairing each leaf with a random sibling would also hide it, but adds 32 bytes and a hash to every payment.

Any verified header set one clock for all ledgers, before the current members had confirmed it. Bounding a header by the newest chain fact plus the
elapsed time is not enough: in a chain outage the bound grows and the chain does not. So a header also counts only for its own ledger's
current epoch. The first version applied the bound to read credentials too, and a client that was suspended through an outage could then never
renew one; only expiries use it.
