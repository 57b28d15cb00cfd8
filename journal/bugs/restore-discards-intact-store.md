# A restore without `config.json` replaced an intact store

**Status:** fixed. **Found by** a tester's script `restore-discards-intact-store`.

**Cause.** The check for `--discard` ran only if the configuration existed.

**Fix.** It runs on whichever data directory the restore would use, and the error says how to get only the keys and the configuration.

**Test.** `BackupTest.restoreWithoutAConfigurationKeepsAnIntactStore`.
