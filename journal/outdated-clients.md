# Refusing an outdated client before its debit

## Problem

On a network upgraded from format 1, a client of release 0.1.0 paid, could not decode the outcome, and reported `unknown` for money
that had moved. A client of 0.2.0 can verify every plain payment of format 3, and should keep working.

## Options

| option | verdict |
| --- | --- |
| Require a version header or field on `Submit` | Gives a clear message, but 0.2.0 sends none either: its requests and HTTP headers are those of 0.1.0. It would stop every working 0.2.0 program and every `curl` script. |
| Answer its route query or `Submit` with a problem document, which 0.1.0 prints | 0.2.0 sends the same bytes and would stop too. |
| Answer 0.1.0 in format 1 | Format 1 entries show balances, and their hashes are not the committed ones. |
| Make every route undecodable in format 1 | Chosen. |

A client needs a recent chain height to choose an expiry. The chain's summary and every new header already have fields of format 2, so the
route was the last source that 0.1.0 could read, and only on networks whose operators had no separate account key. A route now always names each
operator's account, which means the same to later clients.

## Result

On a cluster that 0.1.0 created and this release restarted, 0.1.0's `wallet pay` exited with an error, with and without `--id`, and the balance
was unchanged. 0.2.0's paid and verified. The message is 0.1.0's own `MalformedException`; no answer can give it a better one without also
reaching 0.2.0, so the changelog explains it.

Format 3 leaves entries, headers and receipts as they were, and 0.2.0 refuses a new request URI for its unknown parameter `nonce`.
