# Batches in parts, in TypeScript and on the web page

**Problem.** The SDK built locks from rejected transfers: a claim log per batch and a row log per wallet. Four known issues came from them and from
the shared timeout of their lookups. [client.md](../docs/client.md#batches) has the rule that replaces them; this page has what is particular to TypeScript.

| decision | rejected option | reason |
| --- | --- | --- |
| Once the review has passed, every failure is a row's `unknown` result. | Throwing, as Java does when another run has paid other rows | The SDK promises that a call which throws has sent no payment. |
| With `reviewedHeight`, a part that was rejected after the review ends all open rows. | Only a row's own failure ends it | A rejected part uses no row id, so a second tab would have paid the rows that the first shows as not paid. |
| A row's `maxFee` below the ledger's fee is an `InvalidRowError`. | A part per fee limit | A part has one limit, and a ledger's fee never changes, so that row could never be paid. |
| A slot whose debit the history shows is read past that debit's height. | Trusting the first absence | A dishonest majority could otherwise hide a paid row from an edited file. |
| A lookup leaves the window one second after its debit is known. | A shorter timeout for a silent ledger | A stalled destination then delays no other row, and its own rows keep their whole timeout. |
| The window refills when it is half empty. | Refilling after each answer | Absence queries that start together share one signed statement per member. |

The window first awaited a promise before every lookup. That ended the microtask, so each id had its own absence query: 20,293 calls and 7.7 s for
3,000 rows, against 105 calls and 2.9 s now.

**Status 413.** A node's sender halves its request size and queues the calls again. A single call that is still too large is halved by its owner: the ids
of an absence query, down to 16, and the rows of a part. A dishonest node can force those sizes, which only costs round trips.

**The page** stores a batch as before, so a record of an earlier page continues. A batch that ends with unpaid rows moves to a second kind of record,
which is shown and never continued. Keeping the first record would have paid a refused batch at a later unlock, without a review.

**Time.** `time-batch.ts 20000 2000`, once per version, on 3 cores shared with 7 nodes: three batches took 23.8 to 25.4 s, against 24.6 to 33.1 s with claims,
and the repeat 18.7 s against 25.4 s. The client's CPU is the limit, because it still fetches and verifies each row's receipt.

## Memory

`sendBatch` of 20,000 rows peaked at 488 to 601 MiB, mostly for the receipts that it returns. `streamBatch` keeps none, as in Java.
The indexes took another 1,290 bytes per row, and now 860: V8 stores a template's result as a tree of strings, and reserves 17 elements at an array's first `push`.
200,000 rows then peaked at 433 MiB with a heap limit of 307 MiB. They took 517 s of CPU time, 2.2 to 2.9 times as much per row as 20,000 rows without a limit, probably for garbage collection.
Unlike Java's, the review reads the history forwards and keeps every debit that resembles a row, so a wallet with earlier payrolls of that size needs more.

## Size of the SDKs

The goal was that both become smaller than in `0d0bfe35`, and it is missed. Lines without generated files:

| | `0d0bfe35` | 0.4.0 | without the files of the feed, grants, holds and tags | also without those of statements and earnings |
| --- | --- | --- | --- | --- |
| Java | 12,342 | 14,388 | 13,600 | 13,182 |
| TypeScript | 7,998 | 9,313 | 8,612 | 8,259 |

About 110 and 90 further lines of shared files name those features or splits. Batches shrank by only about 180 lines in each SDK, because parts still read older rows and append a claim, without which a client of 0.3.0 could pay a row again.
A search for unreferenced members found only public API, and one for copied code a single function.
