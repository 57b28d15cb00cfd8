# Free payouts from many ledgers fill every block

**Status:** fixed

## How it shows

It follows from the [slot fees](../block-space.md#a-price-and-no-class-without-slots). Each ledger has an allowance of two free payouts per block, so withdrawals of 1 from 25 ledgers fill blocks of 50 for ever without a slot fee.
They rank behind takeovers, draws and anchors, and ledgers take turns. What they delay is other payouts, and orders beyond their reserved slots.

## Fix

Each ledger keeps its own usage, but in format 4 all of them together recover at most half a block's slots per block, which go to the ledgers in turn. So free payouts take at most half of the blocks in the long run,
after a burst of 100 per ledger. It needs no new state, and earlier blocks replay under the old rule.

One allowance for the network was rejected, because a flood on any ledger would charge every honest withdrawal. Now a ledger pays only beyond its share: with 50 slots, one payout per block beside a flood on 24 others,
and one in 16 blocks beside a flood on 399. Ordinary use beyond 25 payouts in every block pays too.

## Test

`ResourceUseTest.payoutsThatFillEveryBlockPayAFee`, which was an expected failure, and `payoutsThatFillHalfOfEveryBlockAreFree`.

A reviewer read the rule and found no fault: the capacity is fixed by the genesis, earlier blocks keep their decay, and the fee never refuses a payout.
