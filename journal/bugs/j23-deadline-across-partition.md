# A transfer across a partition stays open for over 3 blocks

**Status:** open

## How it shows

The [black-box checker](../promise-check.md) found it on 20 machines, with seed 418207733: 26 transfers stayed open for 4 to 8 blocks, between ledgers that both committed
on different sides of a partition. All ended in the block of the heal. The promise was then narrowed, and the invariant `Atomicity` stops its deadline during every network fault.
An overload had the same narrowing until the fix of [J25](j25-backlog-beyond-capacity.md).

## Why it is not fixed

If no message passes between the two quorums, no fix is possible. The source cannot tell a lost delivery from a lost answer. A refund after a timeout creates money if the
credit was saved, and waiting misses the deadline. Tarnwell waits.

If both sides still reach the chain or the payer, as in the test, either could relay the delivery. The chain has 50 slots per block for 160,000 ordered pairs of ledgers, and
would publish the payments. A relay by the payer needs a new call in the API and all clients, and helps only while the payer stays online. Neither was built.

## Test

`TransferDeadlineTest.transferEndsInTimeAcrossAPartition` is marked as expected to fail. It checks the deadline without the invariant's exemption, and that the transfer completes after the heal.

**Independent review.** Not accepted as a limit. It holds only if nothing connects the two sides. In the test both reach the chain and the payer.
