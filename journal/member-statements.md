# Proving that an id is unused, and that an old header is real

## Problem

The state forgets an id after 63 blocks. To sign an id again, or to report it expired, a client scanned the wallet's
whole history: 2,000 payments by id took 9 s and 4,000 took 49 s. The scan also missed rejections. Separately, former
members of an ended epoch could certify any header below its end, for ever.

## Options

| option | verdict |
| --- | --- |
| Keep every id in the state | Memory grows without bound. |
| Bind ids to time, and refuse old ones | Breaks random ids and ids derived from an old payment, such as a refund's. |
| Members check their disk index before each vote | A lookup per request on every member, and a member that is backfilling must stop voting. |
| An incremental index in the client | Flat within one process, but each command starts with a full scan. |
| An accumulator of headers, so that old proofs end at a current certificate | Answers only the second problem, and not for stored receipts. |
| Members sign statements about their logs, and the client counts a majority | Chosen for both. |

None of the rejected options was built. A statement is true however far its signer lags, so it needs no ordering with
updates. Payments with a new id pay nothing.

## What remains

- A statement needs a majority of members that hold the history. While too many are backfilling, repeatable payments wait.
- Former members can forge a proof during the 30 blocks after their epoch ends.
- A stored receipt of an ended epoch cannot be checked while its ledgers are unreachable.

## How the defects were missed

The simulator's wallets never signed an id twice across a stale chain height, its histories were short, and its fault
model corrupted only current seats.
