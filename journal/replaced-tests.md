# Replaced tests of format 4

A fault test may be replaced only by one as strict, which a non-author checks. A model that wrote none of them read the tests that lost lines since `0d0bfe35`:
the diffs of those below, and of the other Java and TypeScript tests the names of the removed cases. It planted no defects. [An earlier reading](checker-exemptions.md) covers the release before.

| Test | Verdict | Evidence |
| --- | --- | --- |
| `QuarantinedStoreRecoveryTest`: the base after a damaged update | **Weakened, and hid a loss.** Restored | `damagedHeight - 1` had become "below `damagedHeight`". The base was 7, not 12: [fixed](bugs/declaration-voids-readable-updates.md) |
| The same: `recoverySurvivesAnInterruption` | **Weakened.** Restored | It no longer interrupted anything. `recoverySurvivesAPartlyCopiedLog` restarts during the copy, and `LedgerSalvageTest.continuesAfterACrashBetweenAnyTwoSyncs` during a salvage |
| The same: the waits | **Shortened.** Restored | 24 blocks are 30 again. One was 48, and is now 30: a script that postpones the declaration further fails `FreezesEnd`. `ReportWindowTest` shows that no timeout follows |
| `ValidUpdateScenariosTest` | Extended | It kept its 16,384 credits when the limit rose, and now also runs at 24,576. `ChannelTest`, `HostileSourceTest` and `ChannelScenariosTest` already reached that limit |
| `PeerFloodIT` | Wrong; replaced | Its 8 blocks began before it created its 32 TLS transports, which took 4.2 of those 24 s at a load average of 50. If they take all, no key dials, as in the one failure, which was not reproduced. The blocks now begin with the flood; the assertions are the same |
| `ChainRecoveryTest` | Moved, or feature gone | The triggers of forks are in `ChainFinalityContract`, for both journals. Fencing tokens, pushed answers, replaced stores as sources and the skip file are [gone](block-journal.md#what-remains), and with them two recoveries that the entry names |
| `ForkRunbookIT`, `LongerReplacedStoreTest`, `TipAnnouncerTest` | Feature gone | Nothing repairs a fork. `ChainJournalIT` and `ChainForkVerdictTest` check that nodes stop and convict nobody |
| `PeerTransportTest`, `FormerReplicaTest`, the legacy cases of `DivergedChannelTest` | Feature gone | [Old peers](one-peer-protocol.md) are refused, which `PeerTransportTest` checks |
| The rest of `DivergedChannelTest` | Stricter | Its helpers are in `LostCommitFixture`. The debit must now equal the credit |
| `LostOperatorIT` | Moved | `DeclareLostIT.ledgerWaitsForAMissingMemberUntilItIsDeclaredLost` |
| `LostStateScenariosTest`, `RotationRecoveryTest`, `TakeoverScenariosTest` | Follow the design | They need a declaration where the ledger [used to resume alone](member-selected-bases.md), and still require every commit. Two expected failures pass in `LoweredBaseTest` |
| `AwaitedReportsTest`, `CompleteReportsTest`, `ReportWindowTest` | Feature gone; the rest is stricter | No timeout closes a window. `ReportWindowTest` waits 100 blocks, not 50, also for convicted members |
| `BatchClaimTest`, `batches.test.ts` | Moved, or feature gone | Claims of earlier releases are in `LegacyBatchTest` and its TypeScript cases, and edits in flight in `BatchOverlapTest` and `BatchPropertyTest` |
| `BatchOverlapTest` | **A protection is gone,** by [design](batch-parts.md) | Equal rows that run at once under two batch ids were refused, and are now both paid. The README and the changelog say so. No test can restore it |
| `SlotTreeTest`, `BatchTest`, `BatchEditTest`, `ClientOutageTest` | Moved, or as strict | `BatchPlanTest` has the 2,000 seeds. A part's id replaces the proof of absence before each signature |
| `OpenApiTest`, `AgeBenchmark`, `DataStructureTest`, `ReadErrorTest` | Moved | To `OpenApiSchemas`, `FilledNetwork`, `ReplayWindowTest` and `PreloadedJvm` |
| `ForgottenIdTest` | As strict | A new id dated ahead is no longer refused in a gap, since [used ones are recorded](id-horizon.md). A new test repeats them with a dishonest leader |
| `BackupIntegrityTest`, `TestStores` (`23ce3eb6`) | Stricter | Bulk files are damaged too |
| `GrantTest` (`a8588597`), `ChannelRepairTest`, `FeedsTest`, `AuditorTest` | As strict | The grant that pays during a repair has a payee. The changed case now has its own test, and expects a rejection |
| `slow-link.test.ts`, `WitnessTest`, `UnreachableLeaderTest`, `JdkTransportTest`, `QuarantinedStoreTest`, `ArchiveTest`, `OperatorRepeatIT`, `ResourceUseTest`, `SaturatedQuorumTest`, the statement vectors | As strict | Same links, loads and deadlines, exact counts, or a lower bound |
| `Atomicity`, `Durability`, `Solvency`, `Progress`, `NoSilentLoss` | New exemptions, narrow | Only a script that calls `createWithLostCommits` may void a commit. A channel that a declaration holds stops the deadline, and must be released by the end of the run. A tag replaces a signature only if its wallet made it |
| `GrantLimits`, the black-box checks of grants | As strict | Held money is excused only for a wallet with a repeated outflow. `checkGrantRejections` judges the two reasons that `checkFinalAnswers` now allows |
| `FaultModel` | Stricter | Faults no longer end during a freeze |
| `HonestNodeSafety`, `SeatRetention` | Wider, outside the promises | A captured ledger's conviction needs no outcome. Members that are declared lost, too small or without disk space may lose their seats. One script exempts a blocked thread, beside [its expected failure](bugs/j33-reload-blocks-node.md) |
| The lab's `RecordChecker`, `ReportMerger`, `WalletSweep` | No new exemption | The exempt transfers are the same, and are now counted. A missing shard fails the run, unless it has recorded that it sent nothing |
| `tools/check_freeze_rule.py` | Matches | Its thresholds are those of `Thresholds`, `BaseSelector` and `BaseSelection`, and its four witness sets follow `WitnessSelection`. Other sets rest on `WitnessesTest`'s sum of the thresholds. It does not model `needsEveryReport`, which only waits longer |
| [Paid requests](bugs/j41-paid-request-quota.md), [a guessed capture id](bugs/payer-uses-guessed-capture-id.md), [view keys](bugs/view-keys-multiply-update-cost.md), [an underscore](bugs/underscore-name-loses-host-header.md) as limits | **All stay bugs** | The first two entries have the verdicts. The other two name a fix themselves |

## Two waits that a slow restart broke

Both failed once, at a load average of about 150, and the nodes' logs show why. Neither node misbehaved.

| test | cause | replacement |
| --- | --- | --- |
| `FormerParticipantIT` | Node 4's restart took long enough for node 3 to get its seats on two other ledgers. The test took their deletion for that of ledger 0 | It waits for ledger 0's |
| `CheckpointIT.wipedMemberVotesAgain…` | The restart took 4.6 blocks, in which three ledgers froze and rolled back. Their snapshots were then taken after the resumption, so the member needed no skipped block | A second test stops the peers first, and requires the fetch. The first keeps its other assertions |
