# A node's own read of a damaged old update dropped its store

**Status:** fixed.

**Found by** a reviewer, from the code of the payout scan. A developer repeated it on real processes, and found the other reads.

**How it showed.** A quarter of the operator's archive was zeroed, below its snapshot. If that range held an unpaid withdrawal, or the start of the current epoch, the node moved its whole store aside and recovered from its peers.
With damage on several nodes, each would do so.

**Cause.** [Calls and peers' requests](history-read-drops-every-store.md) tolerate damage, but these reads did not:

| read | now, on damage |
| --- | --- |
| `PayoutSubmitter`: headers, results and proofs | Pays the other withdrawals, and reads up to 32 damaged updates again per block. Without a proof, members approve. |
| `LedgerHead.findHeader` and `findProposal`: an epoch's start at every block, and any height that a peer names | A header below the snapshot is absent, as it is during a backfill. |
| `UpdateIngest` and `Escalations`: the first use of a request id | The id counts as used. |
| `Heartbeats`: the certificate at a lagging peer's head | Sends nothing in that call. |
| `CertificateSubmitter`: a binary search of all certificates | Submits nothing in that call. |

**Fix.** As in the table. Each of these reads also starts the update's repair from a peer. A damaged scan reports only its first key, so the binary search does that only when it probes the damaged height itself.
That search runs only for a handover that 0.3.0 stored and the chain has not recorded. Each participant of the ending epoch also submits that handover from its `EPOCH_STATE`, so the chain gets it even if every search fails (`DamagedHeaderTest.handoverReachesTheChainAlthoughNoSearchSucceeds`).

**Cost.** A withdrawal waits while its results are damaged on the leader and most members. A damaged header at or above the snapshot still replaces the store.

**Test.** `PayoutSubmitterTest.damagedUpdatesDelayOnlyTheirOwnWithdrawalsUntilTheRepair` and `withdrawalWithADamagedCertificateIsPaidByApproval`, `DamagedHeaderTest` and `ForgottenIdTest.membersWithADamagedHeaderOfThePaymentCommitNoRepeatAndRepairIt` fail without the fix.
`DamagedHeaderTest` has one case for each of the guards in `Heartbeats`, `Escalations` and `CertificateSubmitter`, and each failed with its guard removed.
