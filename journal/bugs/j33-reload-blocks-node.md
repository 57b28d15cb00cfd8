# A rollback blocked all ledgers of a node

**Status:** fixed. **Found by** the runs of `peak-uneven.json`: after an equivocation, payments waited up to 29 s on the cheater's ledger and 5 s on others.
Seed 71002352 of `f3e1b253` reached it without fraud, by a slow leader that yielded just after a proposal.

**Cause.** A replica undid updates by reloading its snapshot and replaying its log, in one event of the thread that all of the node's ledgers share. Three rarer loads of a whole state blocked it likewise.

**Fix.** [An undo log, and slices for the remaining loads](../rollback.md).

The lab's `ForkAttack` copied the state in one event too, and so lost the lead of a large ledger before it forked. It now copies in slices.

**On real processes.** `workloads/large-rollback.json` on 12 cores: a ledger of 1.25 million wallets among 8, with 4 s blocks. The build without the undo log is the same but for one line, since the earlier lab cannot fork there. One run each.

| | reload | undo log |
| --- | --- | --- |
| Leader cut off for 1.5 s: the operator leads again after | 22.0 s | 3.4 s |
| Equivocation: longest wait on the cheater's ledger | 4.9 s | 1.7 s |
| Equivocation: longest wait between other ledgers | 2.6 s | 0.3 s |
| Equivocation: changes of leader on other ledgers | 6 | 0 |

In a network of 7 with the same large ledger, a member lost its seat and was drawn again. The longest wait of any payment was 2.2 s with `d57c3a2d`, where that node lost the lead of its own ledger, and 0.7 s with the slices.

**Tests.** `SlowMachineScenariosTest.fraudCostsTwoBlocksAndDelaysNoOtherLedgerDespiteASlowReload` and `slowReloadCostsNoSeat`, which no longer exempt a blocked thread, and `StateLoadScenariosTest`.
`UndoTest` and `UndoAssertions` check the undo log itself. The simulator charges nothing for a deferred restore, so only `HashingStageTest` covers its slices.
