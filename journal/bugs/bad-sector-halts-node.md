# An unreadable sector halted the node at each read or start

**Status:** fixed

**Found by** an independent tester of the core and storage.

**How it showed.** Reads of one 4 KiB block failed with `EIO`. In an archive file, each statement that a customer read ended the node with code 70.
In a log file, 29 starts in a row did, and the operator lost its ledger. The same block, zeroed, gave `store_corrupt` and a recovery.

**Cause.** Only a wrong checksum, a missing file and a truncation counted as damage.

**Fix.** `UnreadableSectors` examines a failed read of the log, the archive, RocksDB's files, `SYNCED` and the genesis files. It reports damage only if the error is `EIO`,
a new file in the same directory can then be written and synced, and the same range fails with `EIO` again. Any other failure halts the process and keeps the store, as before.

**Rejected.** Counting every failed read, or every `EIO`, as damage. A lack of descriptors, or an outage of a shared volume, would make all affected nodes give up intact stores at once.

**Tests.** `ReadErrorTest.unreadableSectorIsDamage` failed for all seven kinds of store file before the fix. `otherErrorIsNoDamage` covers a transient `EIO`, a failed device,
`ENOMEM`, `EACCES` and `EMFILE`, and `interruptIsNoDamage` an interrupt. The errors are injected into libc; no failing disk was used.

**Cost.**

- Each read of the sector blocks its thread for one sync and a second read.
- A device that syncs writes while it fails the same read twice counts as damaged even if it recovers. The store is moved aside, not deleted.
- The flusher maps the log into memory. By the code, a sector that fails there halts the node once, and the next start finds the damage.
- `EIO` is recognized by its English text, which the launchers' locale selects. With another text the node halts.
