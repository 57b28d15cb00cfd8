# The chain forks if its file journal and every holder of the later blocks are rolled back

**Status:** open. **Found by** a review of the README's limits.

**How it shows.** One snapshot holds the disks of the chain and of the only nodes with the later blocks. After its restore every node answers with an old height, and the chain signs a second block at a published height.
The same follows if those nodes lie or have discarded the blocks, or if the chain's host resumes from a snapshot of its memory, which passes through no start.

**Cause.** The file journal is the only record that a block needs before its publication, and a disk cannot tell a rollback from a restart.

**Not built.** A majority of the participants could record each height before the chain signs it. That would find every rollback that spares a majority, and the resumed snapshot too. It needs a new protocol, and stops the chain while most nodes are down.
A [journal in etcd](../../docs/chain-journal.md#keep-the-journal-in-etcd) does the same with hosts of its own, but is not the default.

**Test.** `ChainRecoveryTest.rollbackOfTheJournalAndOfEveryHolderSignsNoSecondBlock` is marked as expected to fail.
