# One damaged update per store, each in another place, stalled a recovery

**Status:** fixed. **Found by** a tester's script `scattered-damage-stalls-recovery`: one flipped byte in each participant's write-ahead log. The ledger stayed stalled after `declare-lost`,
`operator salvage` advanced nothing, and `declare-base --force` voided completed payments that three running nodes held.

**Cause.** A damaged record hides an update's header, and an old update is proven only by the headers up to the next kept certificate. `BranchReader`, `Archive` and `LedgerSalvage` each needed all of those from one store.

**Fix.** The hash chain is followed downwards from a proven update, and each header and update may come from any store.

- `BranchReader` joins a node's stores, and answers with the headers above its first missing one.
- `BranchFetcher` keeps the hashes that those prove, and asks the same peer for the range below the missing header. It splits only the committed part of a branch, so a false report is still compared with its headers before any of its updates is fetched.
  If the log has been idle for half a block, it also walks down from a base that is over 128 updates ahead, and keeps one hash per 128 of those.
- `LedgerSalvage` keeps the updates after a missing one as dropped updates, and links a proof through those and the source.

A walk from the nearest certificate would be shorter than one from the base. It was not built, because it needs a second target, and a snapshot already bounds the distance.

**Elsewhere.** The backfill, `GapSalvage` and `UpdateRepair` already go down the hash chain by single updates, and `ReplacedBlocks` takes each block from any store. `Archive` still serves one store's range, and `BranchFetcher` covers what that cannot prove.

**Tests.** `QuarantinedStoreRecoveryTest.declarationJoinsStoresThatLackDifferentUpdatesBetweenTwoCertificates` and `declarationJoinsTwoStoresThatHoldAlternateUpdates`, `LedgerSalvageTest.joinsTwoStoresThatLackDifferentUpdatesBetweenTwoCertificates`.
