# View keys multiply the cost of a full update

**Status:** open

## How it shows

Each entry extends the [feed](../feed.md#cost) of each of its wallet's view keys: 54 µs per debit with 16 unshared keys, against 5. No limit of an update counts those links.
By that figure an update with 4,096 requests and 4,096 rows takes 0.4 s, and a delivery of 24,576 credits over 1 s, while the failover timeout is 0.8 s. No money is lost.

One run on a busy machine, with four nodes and a client that kept 8,192 rows to 1,900 wallets in flight for 15 s: 24,500 transfers a second and at most 0.5 s without view keys, and 3,800 and 10.7 s with 16 each.
No member suspected the leader. A flood from another ledger was not run.

## Why it is not fixed

A limit on links would be a validity rule that depends on the state. The rules that keep requests from crowding out a delivery, and the members' check that an update was full, read only the entries.
Both would have to change, and a delivery would have to be split by its recipients' keys. Fewer than 16 view keys per wallet would break programs of release 0.3.
A separate action for at most two keys with a feed would bound the cost, but changes the actions, both SDKs and the command line, and was not built.

A limit that only the leader applies needs no change of the format, so the end of format 4 does not rule it out. It is simple for requests, but deliveries are the larger part. Members excuse a waiting delivery only after an update
that is half full of messages, which a limit on links would prevent. So a flood from many ledgers could then get an honest operator accused, unless members add up the work of several updates. That was not built.
Feeds for only a wallet's first four view keys would bound the cost, but a follower would silently miss wallets.

## A failed attempt

The commit window divides an update's execution time by its results, and each feed's segment is one, so feeds hardly lower the window. Leaving the segments out of that count gained nothing.
Four nodes and the client shared 12 quiet cores, with 32 splits of 256 rows in flight to 1,900 wallets with 16 view keys each, for 15 s. No leader changed.

| two runs each | rows/s | longest wait of another payment on that ledger | on another ledger |
| --- | --- | --- | --- |
| unchanged | 5,091 and 4,587 | 1.1 and 1.2 s | 0.7 s |
| without segments | 4,390 and 4,357 | 1.1 s | 0.6 s |

Probably the longest wait is that of the flood's first updates, which no measurement of earlier ones can limit.

## Test

`FeedsTest.viewKeysDoNotMultiplyTheWorkOfAFullUpdate` of the `ledger` module is marked as expected to fail.
