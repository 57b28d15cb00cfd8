# A backup omitted the TLS files

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** After the loss of the host, the restored node exited with "cannot load TLS files".

**Cause.** `operator init` writes absolute paths, and the backup took only bare file names.

**Fix.** The backup holds every configured TLS file. A restore installs those that the host lacks, rewrites their paths, and names any that an old backup lacks.

**Test.** `BackupIntegrityTest.restoresTlsFilesAfterTheLossOfTheHost` failed before the fix. The tester's script passes.

**Cost.** A backup now also holds a TLS key from outside the operator's directory, unencrypted.
