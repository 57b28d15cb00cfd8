# `liquidity add` reported success before the ledger had booked it

**Status:** fixed.

**How it showed.** `OperatorRepeatIT` failed once in a fresh clone: `liquidity release` was rejected with `insufficient_funds` right after `liquidity add` of that amount had exited with 0. A script meets the same race, and the rejection uses up its id.

**Cause.** The command returned when the chain had applied the order. A ledger books a vault event in its first update at or past that block, and a release could enter an earlier update.

**Fix.** The command waits for a certified header of the ledger at that chain height, and otherwise reports `unknown` with its id.

**The other commands that send an order.** `wallet deposit` already waits for the wallet's entry, and `operator join` for an update of the new ledger. `address` and `separate-key` change only the chain's records.

**A related fault.** A repeated `operator join` exited with 0 although it could not apply its `--fee`, `--minimum-headroom`, `--quorum-size` or `--liquidity`. It now fails unless the ledger already is as the options say.

**Tests.** `OperatorRepeatIT.addedLiquidityIsReportedOnlyOnceTheLedgerHasBookedIt` pauses the ledger's nodes, which turns the race into a certainty. `OperatorJoinRepeatIT` covers the options.
