# After a change of ledger, a liquidity id applies twice or its repeat fails

**Status:** fixed for committed requests. Open, by the source, for a release that is in flight on a former ledger.

## How it showed

An independent tester of the operator's tools found it on real processes. An operator ran `liquidity add --id A` and `liquidity release --id R` on ledger 1, and resigned.
The repeat of `add` exited with 1, although the money had moved. After the operator had joined again, the repeat of `release` applied a second time, on ledger 5.

## Cause

Both commands chose the ledger before they looked up the id. `add` required the operator to run that ledger. `release` took the ledger that the operator runs now, and an id applies once per wallet.

## Fix

`add` first asks the chain for the order with that id. If it was applied, the order's ledger is the default, and the operator need not run it.

`release` with `--id` and without `--ledger` first looks up the id on every ledger that the operator ran earlier. A majority of the members confirms an absence, through the new `NetworkClient.findConfirmedOutcome`.
If a lookup fails, the command sends nothing and asks for `--ledger`.

`resign` and `import` also take the default ledger. They have no id, and `import` refuses the addresses of another ledger. The wallet commands take theirs from the key file, which a handover does not change.

## Cost

`release --id` without `--ledger` reads the earlier epochs of the other ledgers from the chain, and asks for an encrypted key's passphrase once more per former ledger.
It needs `--ledger` while a former ledger cannot commit, or once the operator's wallet there has another signing key.

The lookup finds committed outcomes of the node's key and the given key. It does not see a request that is still in flight on a former ledger, which is possible until that request expires.
A repeat could then apply on both ledgers. That case was not reproduced, and has no test and so no row in the README.

## Test

`OperatorRepeatIT.liquidityIdsApplyOnceAcrossAChangeOfTheLedger`.
