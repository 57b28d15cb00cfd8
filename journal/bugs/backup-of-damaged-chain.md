# A backup copied a damaged store and succeeded

**Status:** fixed

**Found by** an independent tester of field faults.

**How it showed.** After one inverted bit in a table file, `chain backup` and `chain restore` exited with 0, and the restored chain did not start.

**Cause.** A checkpoint is made of hard links, and nothing read its checksums.

**Fix.** Both backups read the whole store first. `chain restore` does so before it replaces anything.

**Test.** `BackupIntegrityTest.refusesToBackUpADamagedStore`, `refusesToBackUpAStoreThatLacksLogRecords` and `refusesToReplaceTheChainsStoreWithADamagedOne` failed before the fix. The tester's script passes.

**Cost.** A backup reads the store twice.
