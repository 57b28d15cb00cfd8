# A lost grant that is created again after the repair has its whole limit

**Status:** fixed

## How it shows

A declared base voids the creation of a [grant](../grants-and-holds.md) or hold, and a payment under it that another ledger has credited. The repair repeats the debit while the grant does not exist, so nothing counts it.
The owner then repeats the creation with the same id. With a limit of 100 and a repeated debit of 70, the key can spend 170 in all. Each debit is in the history, and the key cannot repeat the creation itself once the signed request has expired.

A grant that is created again before its debits are repeated counts them, and cannot spend first.

## The fix

A repeated credit has the scope in its id, but neither the grant's id nor its terms. So the repair can neither restore the grant nor consume the id of its creation.
Counting the debits would need a new table of amounts per wallet and scope, in the state root and the snapshot.

Refusing the creation needs only a set. `LedgerState.lostScopes` keeps the scope of each repeated debit that finds no grant.
The owner gets `not_permitted`, and a grant under a new id is a new instruction.

The scopes were first rows of the paid requests' table, and were not recorded while that was full. A flood could thus reset a limit, or let a hold be captured twice. They now have their own set,
without a limit: only the repair of a declared base adds to it.

## Test

`GrantTest.lostGrantThatIsCreatedAgainAfterTheRepairKeepsItsLimit` of the `ledger` module, which was an expected failure before the fix, and `lostGrantIsNotCreatedAgainAlthoughThePaidRequestsAreFull`.
