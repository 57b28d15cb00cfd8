# A backup called an intact store corrupt

**Status:** fixed. **Found by** a tester's script `backup-fails-when-ledger-is-deleted`.

**Cause.** A checkpoint has only symbolic links to the files on the archive's volume, and the node deleted a former ledger's files during the backup.

**Fix.** The node keeps an obsolete file while a `checkpoint-*` links to it, also across a restart, and deletes it at a later flush. Hard links on that volume would need a second directory that every caller must delete.

**Cost.** An abandoned checkpoint holds that space, as it already does on the data volume.

**Test.** `ArchiveLinkTest.deletedLedgerKeepsItsFileWhileACheckpointLinksToIt`.
