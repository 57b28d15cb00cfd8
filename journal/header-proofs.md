# Proving a header through a descendant

## Problem

A receipt needs proof that its update is saved, but not every update gets a certificate of its own. Co-signatures for one
height may be lost while those for the next arrive. A takeover's base may be an update that was only voted for. Genesis
updates are unsigned. A replica that catches up receives one certificate per batch.

## Options

| option | outcome |
| --- | --- |
| Require a certificate for every update | Needs a repair protocol per height, and a new quorum would have to sign positions of an old epoch. |
| Put an accumulator of all earlier headers in each header | Proofs are logarithmic at any distance, but every update pays for it, and snapshots must carry it. |
| **Carry the headers up to the next certificate** | Chosen. A certificate already saves all ancestors, so this adds no rule. |

A proof grows by one header, about 240 bytes, per skipped update, and usually by none.

## What failed

The first verifier checked only the parent hashes. One ledger's quorum could then certify an "ancestor" of any other
ledger, so ancestors must now name the certificate's ledger.

A backfill source could omit every certificate, which made each later proof as long as the history. Refusing such
batches was rejected, because an honest peer may have the same gaps and the backfill would never end. A peer now loses its
turn after more than 128 updates without a certificate.
