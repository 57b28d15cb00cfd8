# A lost grant that is created again after the repair has its whole limit

**Status:** open

## How it shows

A declared base voids the creation of a [grant](../grants-and-holds.md) or hold, and a payment under it that another ledger has credited. The repair repeats the debit while the grant does not exist, so nothing counts it.
The owner then repeats the creation with the same id. With a limit of 100 and a repeated debit of 70, the key can spend 170 in all. Each debit is in the history, and the key cannot repeat the creation itself once the signed request has expired.

A grant that is created again before its debits are repeated counts them, and cannot spend first.

## Why it is not fixed

A repeated credit has the scope in its id, but neither the grant's id nor its terms. So the repair can neither restore the grant nor consume the id of its creation.
A fix needs a new table of repeated amounts per wallet and scope, in the state root and the snapshot, which a creation reads. Any version 13 id of an owner would add a row, so it also needs a bound.

## Test

`GrantTest.lostGrantThatIsCreatedAgainAfterTheRepairKeepsItsLimit` of the `ledger` module is marked as expected to fail.
