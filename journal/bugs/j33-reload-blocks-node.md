# A rollback blocks all ledgers of a node

**Status:** open

## How it shows

The runs of `peak-uneven.json` found it: after an equivocation, payments waited up to 29 s on the cheater's ledger and 5 s on others. In the script, an invalid update makes five members reload a state
that takes 25 s. A payment on that ledger, and one on another ledger of the same nodes, each wait 27 s. The documents promise 2 blocks for the first, and no delay for the second.

## Cause

A replica undoes updates by [reloading its snapshot and replaying its log](../rollback.md), in one event of the thread that all of the node's ledgers share.

## Without fraud

Seed 71002352 of `f3e1b253` reaches it by load alone. A slow leader yields just after it has proposed update 142. Its `RequestView` follows that proposal on the wire, but the members grant it at once, and the
next leader starts its view at update 141. The former leader and one member have executed 142, so they reload, for about 5 s and longer. The members of their other ledgers accuse them of missing votes, and then of a stall.
Granting a yield only after the proposals before it are executed might avoid that rollback. It was not tried, and no test covers this trigger.

## Why it is not fixed

A reload in slices would free the other ledgers, but not shorten the cheater's outage. Between the slices the replica would have a log and no state, and its signing rules, report, calls and
snapshot download all assume that it has both or neither. An undo log would shorten both waits, and adds a second path to every change of state. Either risks a wrong report to save seconds
after a fraud, which costs the cheater its stake. Neither was attempted.

## Test

`SlowMachineScenariosTest.fraudCostsTwoBlocksAndDelaysNoOtherLedgerDespiteASlowReload` is marked as expected to fail for the other ledger. The cheater's ledger now resumes in time in that script, because three
members have a recent snapshot and the two that reload for over a block lose their seats. It still waits if a majority reloads that long.
`slowReloadCostsNoSeat` is marked as expected to fail for those seats. Only the first script exempts a blocked thread from the simulator's check of seats.
