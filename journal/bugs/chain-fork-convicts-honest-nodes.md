# A fork of the chain convicted honest nodes, and two chains raised no alert

**Status:** fixed.

**Found by** two independent testers, of the core and of the operator's tools.

**How it showed.** An operator and two members held a block with a deposit, which a restored chain replaced. All three were convicted.
With two running chains of one key, no node reported `chain_fork`, and a deposit convicted the operator that followed the second chain.

**Cause.** A header names no block hash, and heartbeats compared only heights. A member executed an update of the other branch against its own blocks, and took the mismatch for fraud.

**Fix.** A node sends its newest block ahead of its heartbeats and updates (`TipAnnouncer`). The recipient compares it with its own (`ForkEvidence`). If they differ and the chain's key signed both, it reports `chain_fork`.
It signs no verdict on an invalid update up to 10 blocks after that, up to the end of a discarded branch in a replaced store, or while the chain itself contradicts it. It still refuses the update.

**Rejected.** Requesting the peers' blocks loses the race against the proposal. Applying the announced block would spread a branch, and keep the node from reading the time from the chain's own answer.
Withholding transactions, as for a fork that the chain itself shows, would let one peer stop a node's reports.

**Cost.** One block per peer and block interval; above 48 KiB, only for recipients of updates. Whoever holds a discarded block can raise the alert, and avoid a verdict, for the 8,640 blocks that nodes keep. Two conflicting signatures still convict.

**Tests.** `ForkRunbookIT.keptBranchReportsTheForkUntilItIsRepaired` and `ChainForkVerdictTest`. Both testers' scripts pass.

**Remainder.** [A fork that no peer announces](unannounced-fork-convicts-operator.md).
