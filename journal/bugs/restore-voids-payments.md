# A restore of the last holder voided completed payments

**Status:** fixed.

**Found by** two independent testers, one of the core and one of the operator's tools.

**How it showed.** Four nodes restored their backups in their old directories. The ledger resumed from the backups, and the payee had 0 of 50,000, although every `before-restore-*` held the payments.
So it went with restores one at a time during a chain outage, with wiped members and a restored operator, and with restored members and one bad bit in the operator's `CURRENT`. After a withdrawal, the ledger stalled instead.

**Cause.** A store that was moved aside answered only backfills. `StateRecovery` compared the live logs alone, so the reports fixed a base below the committed updates.

**Fix.**

- `QuarantinedArchive` answers `FetchUpdates` and `FetchSnapshot` from such stores while they are ahead of the live log. Recipients validate them as usual. If no new certificate arrives, a node also asks itself.
- Between nodes that have lost their state, heartbeats name the head and certified height of such a store, so a member has not caught up until it holds them. A newcomer or former member answers with that store's certificate.
- Without an intact majority, a member's report also waits for the heads, locks and certificates of its own such stores. A head in a decided epoch, or on a fork that a proof rules out, causes no wait.
- A leader proposes nothing once a majority of the members has lost its state. Nothing could commit then.
- The write-ahead log of such a store is read past a damaged record.

No message or stored format changed.

**Failed attempts.** The first version waited for good for a long fork that a lower certificate had ruled out. The second stalled in 10 of 120 simulated runs that stopped every node under load and replaced most stores:
a leader that had only restarted proposed a fork before the members had recovered their updates.

**Cost.** The ledger now waits where it used to resume with a possible loss. `operating.md` gives the way out of both waits.

- A store shows updates after one that has no intact copy, and no snapshot skips it. Participants send no certificate beyond such an update, so that it does not reach the chain and the updates can be given up. A newcomer or former member must send its own, and a handover's is always submitted.
- Two stores end in conflicting updates without a proof, as in [two-unproven-logs](two-unproven-logs.md). That happened in 1 of 200 such runs.

Updates that only such stores hold are normally executed one by one, also beyond 4,096.

**Not covered.** A store whose end cannot be read is the subject of [unreadable-store-voids-payments](unreadable-store-voids-payments.md).
A node of 0.3.0 neither serves nor names such stores.

**Test.** `QuarantinedStoreRecoveryTest`, `OperatorStatusIT.statusAfterEveryNodeIsRestoredShowsWhetherUpdatesWereLost` and `DamagedRowsTest.quarantinedStoreServesTheRecordsAfterADamagedOne`. Every case of the testers' scripts ends with the ledger serving and the payments intact.
