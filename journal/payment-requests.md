# Payment requests that the ledger enforces

## Problem

A request was a convention between two clients. Two wallets paid one request; a URI cut after `amount=45` paid 45 of 4,500; `wait` said
"never will" one second before the payment arrived; the payer's clock reported an expiry while its signature was still valid; a stranger who
paid 1 under the id got the refund; and a second refund of 100 printed `completed` and paid nothing.

## Where a request lives

| option | verdict |
| --- | --- |
| The merchant registers it in an update | Needs the signing key at the till, and stores every abandoned checkout. |
| Pack expiry and a checksum into a plain transfer's id | No new record, but only about 40 bits bind the amount, and a caller's own ids could fall into the reserved range. |
| The payment carries the terms, and the id is their hash | Chosen. Only paid requests are stored, and only until they expire. |

The id is also the URI's checksum. It comes last, so every truncation is refused.

Bounded state needs an expiry, so a request without one is no longer possible. The limit of 90 days covers usual invoice terms. Ids are kept in
one hash chain per hour of expiry, so expiry drops a whole bucket, and the digest covers at most 2,161 chain heads. Anyone can invent
requests and pay them, and an operator pays its fees to itself. So past half of the capacity each source ledger keeps only a 1,024th: a flood
then limits the others to 4,096 unexpired requests each, where one shared limit would have stopped them.

## How a payment is marked

A field in `WalletEntry` would show the request in histories and receipts. But anyone could then make a wallet's history undecodable for
clients of 0.2.0, by paying it 1. A separate `RequestPayment` result leaves entries alone. Nodes index it among the recipient's outcomes,
so `GetOutcome` and `GetAbsence` serve it and no call was added. It is indexed under the id with version 15, because a marketplace would naturally
forward the money under the request's own id.

A receipt therefore proves a transfer, and not that it paid a request. Only the lookup does.

## Proving expiry

Expiry is in ledger time, since a chain height drifts from the date that a customer sees in every chain outage. An `Absence` names a chain
height and no time. The proof takes a committed header past the expiry, and absence at the next chain height. That costs up to one block, where the
old grace period took three, and it waits while the chain is down. A statement with a time would save that block for a second call and statement type.

## Refunds

A ledger cannot bound the refunds of a credit of any age with bounded state. It would gain nothing either, since the merchant may pay anyone any
amount. What can go wrong is the merchant's own retries and races. The refunds of a credit therefore take a fixed sequence of ledger ids, each of
which applies once, and a client reads the earlier ones before it signs the next. The merchant's refund id is in the memo. The sequence is the one
that 0.2.0 used for retries, so its refunds count. Refund number N costs N lookups.

## The switch to format 3

One update per ledger has `upgradeFormat` in its body, and the state remembers it. A field in the header would have broken the clients of 0.2.0.
A dishonest leader can delay the switch until an honest one leads, so payment requests do not depend on it.

## Genesis balances

A wallet's neighbor in the state tree can test guesses of its untouched opening balance. A salt in `WalletState`, or a random `head`, fails the
page checks of 0.2.0; an opening entry or a blinding leaf per wallet adds a result or a row for each of millions of wallets. The leak ends with the wallet's first
entry, and stays documented.

## Cost

A plain payment's request, channel message, entries and receipt keep their bytes. `LedgerBenchmark 5000 100`, best round of each run, in µs per
transfer, with both builds running at once on swapped cores of a heavily loaded machine:

| build | runs | debit: median (range) | credit: median (range) |
| --- | --- | --- | --- |
| 0.2.0 | 6 | 6.8 (4.8 to 7.6) | 4.8 (3.7 to 5.2) |
| with requests | 7 | 5.9 (5.4 to 8.0) | 4.4 (4.2 to 6.0) |

An earlier series of four alternating runs had the new build about 10% slower. The noise exceeds any difference, so neither series shows one.

## Two ambiguous answers

A lookup by a request's id answered with the wallet's own payment under that id, if it had one. The ledger knows nothing of an unpaid request, so
only the id's form can say what is meant: it now ends in two zero bytes, which leaves 106 bits to bind the terms.

Concurrent calls for one refund signed equal bytes, so each took the debit for its own. An entry records neither the signature, the expiry nor `maxFee`,
and the id is what excludes the other calls. Only the memo is left, so it ends in a nonce. The memo of any other payment is the user's.
