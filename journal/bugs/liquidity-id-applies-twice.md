# A liquidity id applied again after `separate-key`

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** `liquidity add --id`, `separate-key` and the same command took the amount twice.

**Cause.** The chain applies an id once per account, and the command took the current one. `release` likewise changed wallets.

**Fix.** Both commands first look the id up under the node's key, the only former account that an operator can have.

**Test.** `OperatorRepeatIT.liquidityIdsApplyOnceAcrossAChangeOfTheAccount` failed before the fix.

**Cost.** One more query with `--id`.
