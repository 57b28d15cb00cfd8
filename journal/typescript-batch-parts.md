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
