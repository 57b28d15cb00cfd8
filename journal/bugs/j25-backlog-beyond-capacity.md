# A load above the capacity keeps transfers waiting for over 3 blocks

**Status:** a limit. It covers J24 and J25.

## How it shows

The project's performance runs found both. Under `workloads/overload/`, a backlog waits for minutes, and with 1 s blocks 491 of 1.3 million requests expired unpaid (J25).
`equivocation.json` and `lottery-stall.json` miss the deadline when 16 nodes and the generator share 5 to 8 cores (J24). [Profiles](../node-jvm.md) of those runs show that the offered rate
exceeds the machine's capacity. They were not repeated for this entry.

## Why no fix is possible

A ledger that is offered more than 3 blocks of work cannot finish it in 3 blocks. It refuses the excess as `OVERLOADED` at once, and pauses its sources, so that few transfers wait between
debit and credit. The client repeats a refused request until it completes or expires. Recording a final rejection instead would cost the same signature check and update space as the transfer.
More capacity moves the limit, and does not remove it.

## Independent review

The argument holds. No ledger finishes more than 3 blocks of work in 3 blocks. The capacity itself is a matter of speed.

## Test

`TransferDeadlineTest.backlogShrinksInEveryBlockAndIsCreditedOnce` shows what is guaranteed.
