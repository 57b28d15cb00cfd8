# A wiped node ended the wait of a rolled-back chain

**Found by** a review of [the rollback's fix](j10-chain-rollback.md).

**How it showed.** The file journal was rolled back, and the only holder of the later blocks had started on an empty store. It reported height 0, and the chain signed a second block at a published height without any command.

**Cause.** The chain took a height for the newest block that the node had ever received.

**Fix.** From the loss or restore of its store until it reaches the chain's tip, a node answers with `is_history_unknown`. A start that awaits all participants then waits for it, until its store returns or `chain skip-wait` names it.
A start with a trusted journal counts it as before, or the loss of most nodes' disks would stop the chain. Before block 1 the flag is ignored, since a new node without genesis files sets it too.

**Cost.** The node cannot reach the tip of a chain that waits. So a reboot with the file journal, beside such a node, needs `skip-wait`.

**Tests.** `ChainRecoveryTest`: `wipedNodeDoesNotEndTheWaitOfAnUntrustedJournal` and `wipedNodeDelaysNoStartWithATrustedJournal`. [Other forks](chain-forks-after-joint-rollback.md) remain.
