# Read authorization

## Problem

Any client could read any wallet's history, and `GET /channels/{source}/{sequence}` enumerated every payment by counting.
The design treated proofs as public because they are verifiable, and no promise said who may see them.

A credential must cost no signature check per read, work per call in a batch of many wallets, add no round trip, and be
worthless at another node. A check takes about 40 µs, as much as a payment's own.

## Options

| Option | Why not |
| --- | --- |
| Sign every read | A check per read. |
| A session token from a login call | A round trip before a wallet's first read and after every failover. A gateway with a million wallets reads each rarely, so nearly every read would be a first one. |
| A MAC key from a static Diffie-Hellman exchange | The first read costs as much as a signature check, and every wallet needs a second kind of key. |
| A recent request's signature as the token | Free, but outboxes, logs and past members hold those signatures. |
| Bind the grant to the TLS session | Browsers cannot, and proxies end the session. |
| **A signed grant for one ledger, one node and a range of chain heights, cached by the node** | Chosen. |

The grant names a key and no wallet. Whether that key may read a wallet is a lookup in the ledger, before the call and again
before its answer. So revocation needs no cache invalidation, and one view key serves any number of wallets with one check. The
expiry is a chain height, because browsers' clocks are wrong and every client already knows a height. It is rounded, so that
successive commands sign the same bytes.

A payment's second call needs no signature at all. Its credential is the hash of the transfer's content, which only the two
parties know. The id alone would not do, since users choose guessable ids.

The check is `ReadAuthorizer`, in front of the node, where [the simulator also runs it](call-pipeline.md). It is one exhaustive `switch`: a new kind of call does not
compile until it has a rule.

## What remains

A grant is a bearer token at its node for 180 to 360 blocks, so TLS is needed against eavesdroppers, who would also see the
answers. Entries of format 1 hash their balance in clear, so their proofs cannot omit it.
