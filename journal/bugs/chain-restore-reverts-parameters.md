# A restore of the chain reinstated a revoked auditor

**Status:** fixed.

**Found by** an independent tester of the operator's tools. After an auditor was removed and `silence_blocks` raised, a restore of an older
backup on another host published the old values again.

**Cause.** Each start published the parameters of `genesis.json` if they differed from the blocks', and the backup holds that file.

**Fix.** `ParameterEdits` stores the versions of the file that the chain has processed, and publishes only the difference from the last one,
value by value and auditor by auditor. Ignoring the file for one start would not do: the next start, or the next edit of another value, would revert the rest.
A start that recovers a block with parameters takes [only some edits](edit-before-recovery-is-ignored.md). It takes none if the store is not known to be current and the file
equals an earlier version, which is a newer backup restored beside a standby host's old file. The first version of the fix missed that case.

**Test.** `ChainParametersTest`. Three of its cases failed before, and the standby case fails without its condition. The tester's script failed before and passes.

**Cost.** One optional key in the chain's store, which earlier releases ignore. An edit that coincides with such a start is not published; the chain logs
`genesis_parameters_outdated` at every start until the file matches. The fix [missed two cases](chain-restore-reinstates-auditor.md).
