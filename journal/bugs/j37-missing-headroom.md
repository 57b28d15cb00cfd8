# Missing headroom refunds or delays payments

**Status:** open

## How it shows

The design notes on [waiting credits](../waiting-credits.md) and [reserves](../reserves-and-netting.md) name three effects.

- A funded payment above the destination's liquidity is refunded.
- A credit that waits for headroom holds back smaller ones from the same source, for up to 2 blocks.
- A ledger's draw from the pool stays unpaid for as long as others use a larger share of their liquidity: 100 blocks in the test.

## Why it is not fixed

None breaks the brief: the transfer ends with both sides or neither within 3 blocks, and the first effect is how balances stay within reserves. Waiting for a top-up instead would miss that deadline.

A refund implies that every earlier credit of its channel was accepted, so decisions must stay in order. Passing a waiting credit needs a new ledger rule and a new stored format.

Under load the pool never covers all receivables. Draws once aged, and old draws then took the funds of ledgers that were about to refund payments. A creditor that waits moves up as it uses its liquidity,
so it gets ahead of the others as it nears refunds. Its operator's capital stays unavailable for that time.

## Test

`HeadroomLimitsTest` has the first two, and `DrawStarvationTest` the third. All are marked as expected to fail.
