# A node's old unreadable store stops the chain after a reboot of all hosts

**Status:** fixed by [the journal](../block-journal.md): the chain's start reads no replaced store (`ChainFinalityContract.unreadableReplacedStoresCauseNoWaitAfterAReboot`). The rest of this page describes format 3.

**Found by** an independent tester of the core.

**How it showed.** A node lost its `*.wal` files, recovered, and kept that `store-corrupt-*`. After a later reboot of all hosts the chain signed nothing, because that node reported later blocks and supplied none.
Removing the store and restarting the node, or skipping it, ends the wait.

**Cause.** `QuarantinedBlocks` records only in memory that the node has reached the chain's tip since the store was moved aside.

**Attempts.** No fix was built. It needs the same durable record as [old-damaged-store-stalls-recovery](old-damaged-store-stalls-recovery.md), and a record that excused the wrong store would fork the chain.
`operator status` now says when the replaced stores can be removed. That is no fix.

**Test.** `ChainRecoveryTest.oldUnreadableStoreOfANodeCausesNoWaitAfterAReboot`, an expected failure. Its other case passes without that store.
