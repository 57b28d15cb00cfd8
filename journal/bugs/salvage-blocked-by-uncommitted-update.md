# An uncommitted update blocked the salvage, and the runbook then voided payments

**Status:** fixed. **Found by** a tester's script `salvage-blocked-by-uncommitted-update`. A lagging operator proposed an update to members that had lost their state. Every salvage then imported nothing, and `declare-base --force` voided payments that three stores held.

**Cause.** `LedgerSalvage` never replaced an uncommitted update, and a leader proposed although nothing could commit.

**Fix.** A proven branch replaces an uncommitted one, unless the chain has made that a base. The replaced updates go to `DroppedUpdates`, and the epoch's state records them and the certificate, as a running node does, so the node signs nothing twice.
No leader proposes while a majority says that it has lost its state. A single such claim would let one liar silence an honest leader.

Two leads had the same effect of depending on the order of the steps. The salvage now keeps the updates after the source's last certificate, so a base above it needs no second salvage. It also fills a gap below the snapshot, and names one that remains.

**Tests.** `RunbookOrderTest`, `LedgerSalvageTest`.
