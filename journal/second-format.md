# Adding fields without changing stored hashes

## Problem

Headers, entries, requests and wallet states needed new fields. Records have no framing and no version, and stored
hashes, signatures and receipts had to stay valid.

## Options

| option | verdict |
| --- | --- |
| A second record type per changed record | Every `instanceof` and every containing record doubles. Not built. |
| A version parameter for the whole codec | One proof can hold headers of both formats, and hashing needs no context today. Not built. |
| Convert the stored data | Impossible: former members signed it. |
| Trailing fields behind a prefix byte, omitted while they are defaults | Chosen. |

Defaults encode to zero bytes only, so the writer emits everything and drops the tail if it is all zeros, and the reader
takes missing fields from an array of zeros. No per-type default logic is generated.

## What the first version missed

- A plain form can start with the prefix byte: a negative number, or a first field that is itself prefixed. Such a record
  is always prefixed, which keeps the encoding total and canonical.
- `WalletEntry` starts with a public key, where one value in 256 starts with the prefix. The prefix therefore follows
  leading keys, hashes and ids.

Execution rules switch on the header's time being non-zero. `EarlierFormatsTest` holds the head hashes that the released build
computes for 600 random entries.
