# A node behind a slow link never finished its sync

**Status:** fixed.

## How it showed

The backfill was a tester's lead from the code. A developer repeated it on real processes with 1 s blocks and one rate limit for all links, and found the same mistake in the snapshot download.

| A wiped node | Before | After |
| --- | --- | --- |
| Backfill, 100,000 wallets, 50 Mbit/s | 37 of 261 updates in 39 s | All 309 in 29 s |
| Snapshot, 60,000 wallets, 25 Mbit/s | None in 74 s | Installed within 11 s |

Each is one run. Before the fix, both finished once the limit was removed.

## Cause

After 2 or 3 ticks without a response, a node asked the next peer and discarded the late response. A page has up to 2 MiB, so each repeated request also delayed the next one.

## Fix

`TimeoutScale` doubles a download's timeouts and turns after a round of timeouts with a late response, up to 32 times. Silent peers do not raise it, so a dead peer costs as little as before.
Accepting late pages was rejected: the repeated requests would still fill the link.

## Cost

Until that download ends, a dead or dishonest peer's turn is longer by the same factor. A page must arrive within 64 ticks, which takes about 260 kbit/s per ledger with 10 s blocks.
The repair of a damaged update and the fetching of recent updates had [a similar bug](repeated-fetches-fill-slow-link.md).

## Test

The three cases of `SlowLinkTest` failed before.
