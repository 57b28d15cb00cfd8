# Free payouts from many ledgers fill every block

**Status:** open

## How it shows

It follows from the [slot fees](../block-space.md#a-price-and-no-class-without-slots). Each ledger has an allowance of two free payouts per block, so withdrawals of 1 from 25 ledgers fill blocks of 50 for ever without a slot fee.
They rank behind takeovers, draws and anchors, and ledgers take turns. What they delay is other payouts, and orders beyond their reserved slots.

## Why it is not fixed

One allowance for the network would let a flood on any ledger charge every honest withdrawal, and 400 ledgers would exceed it in ordinary use. It would also change the chain's rules and its snapshot. It was not built.

## Test

`ResourceUseTest.payoutsThatFillEveryBlockPayAFee` is marked as expected to fail.
