# An unreadable store counted as empty, and payments were voided

**Status:** fixed.

**Found by** an independent tester of the storage fixes.

**How it showed.** The members restored old backups on empty disks, and one bit of the operator's `CURRENT` was inverted. The ledger resumed with a balance of 0 instead of 50,000.
`operator status` exited with 0, which allowed the deletion of the last copy.

**Cause.** In a store that was moved aside, an unreadable row counted as absent. So the log seemed to end where reading stopped.

**Fix.** `Store.mayHaveLostWrite` is true if a key's row is unreadable, or if any synced record after its last readable write is. That covers a database that does not open or lacks a batch, and a directory that cannot be listed.
A ledger's head is unknown if that holds for its `LOG_STATE` or `EPOCH_STATE`, or if its last header or certificate is unreadable. Then:

- A participant waits, and names `Long.MAX_VALUE` as its certified height to peers that have lost their state, unless every vote threshold includes an intact member.
- A newcomer or former participant sends no empty page of updates, which members would take as the end of its log.
- `operator status` exits with 1 and says to keep the store, also on a former participant.

No message or stored format changed.

**Failed attempts.** At first a former member omitted only its answer to the request for its newest certificate. The members still reported, because an empty answer to an ordinary fetch counts too.

**Cost.** The ledger waits until the administrators repair that store or move it out of `data/`, also if it hides nothing, or is left over from an earlier recovery.
The node repairs no `CURRENT` or manifest itself. A replaced store of format 1 or 2 [at first counted as unreadable](old-replaced-store-blocks-upgrade.md).

**Test.** `QuarantinedStoreTest`, and `ledgerWaitsForAStoreWithAnUnknownHead`, `intactMembersRuleOutAnUnknownHead` and `storeOutsideTheEpochHoldsTheLastCopy` of `QuarantinedStoreRecoveryTest`.
Each case of `ledgerWaitsForAStoreWithAnUnknownHead` failed with the check of its row removed, and two cases of `intactMembersRuleOutAnUnknownHead` failed with an unconditional wait.
