# Under a rate limit, splits delay every proof of an expiry

**Status:** fixed

## How it showed

A tester sent 300 splits and 300 plain payments a second from the Java SDK, with 4 s blocks and `calls_per_second_per_address: 300`. Both kinds failed after up to 31 s. Without splits, all ended within 11.3 s.

## Cause

Each split polled the members for its rows on its own, and repeated that poll every 250 ms. The polls used up the address's quota.

## Fix

`OutcomeFinder` coalesces the lookups of rows with all others, and keeps each group in one poll. In two runs, the payments that failed then did so within 12.8 and 13.5 s, still slightly over the 12 s of 3 blocks.
[Paid splits are still reported late](paid-split-reported-late.md). The TypeScript SDK was not measured.

## Test

`OutcomeFinderTest.concurrentSplitsSharePollsThatDivideNoSplit`.
