# One damaged bit per node lost a history

**Status:** fixed

**Found by** an independent tester of the operator's tools. Another showed it again, as payments that were refused for ever.

**How it showed.** Three nodes had one inverted bit each, in different updates, and the fourth lost its disk. No node completed its backfill, although each update had two intact copies.

**Cause.** A node that met its bit while it served the backfill moved its whole store aside, and then asked the next node for the same history.

**Fix.** For a peer or an auditor, a damaged update counts as absent, so the caller asks another node. A store that was moved aside serves its intact updates to backfills.

**Failed attempts.** The first change added the tolerant views, but nothing called them. The second left out wallets' calls, which is [another bug](history-read-drops-every-store.md).

**Test.** `DamagedHistoryIT` waited in vain for the history before the fix. `ArchiveTest` and `DamagedRowsTest` cover the stores that were moved aside. The second tester's script passes.

**Cost.** A damaged update stays until a wallet's call meets it, the node reads it for itself or its operator moves the store aside. Until then its backups fail, and an audit needs another node with a whole history. A node's own read still moves its store aside. Later fixes made such a store serve [its `*.wal` files](status-overlooks-last-copy.md) and [its snapshot and newest updates](restore-voids-payments.md).
