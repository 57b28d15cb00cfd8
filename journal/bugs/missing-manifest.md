# A missing manifest was a restart loop

**Status:** fixed

**Found by** an independent tester of storage.

**How it showed.** Without `MANIFEST-*`, or with one inverted bit in `CURRENT`, a node exited with 1 at every start.

**Cause.** RocksDB calls that an I/O error, and only its corruption errors made the node recover.

**Fix.** `StoreFiles.requireManifest` checks `CURRENT` and the file that it names first.

**Test.** `StoreDamageTest.detectsEveryLossOfRows` failed before the fix. The tester's script passes.

**Cost.** None.
