# Journal

One file per design decision: the problem, the options with their numbers, the failures and the choice.
`bugs/` has one file per bug. An entry describes the code of its time; [the manual](../README.md) describes today's.
`tools/index_journal.py` generates this page.

## Design decisions

- [admission](admission.md): Bounding a leader's queues in time
- [backfill](backfill.md): Copying a ledger's history
- [baseline](baseline.md): Baseline
- [batch-identity](batch-identity.md): One id per batch
- [batch-parts](batch-parts.md): Batches as parts
- [block-journal](block-journal.md): A block is final once it is in a journal
- [block-space](block-space.md): Block space
- [busy-leader-cost](busy-leader-cost.md): The core thread of a leader with a read per transfer
- [call-admission](call-admission.md): Admitting calls by ledger
- [call-pipeline](call-pipeline.md): The path of a call through a node
- [capacity-benchmarks](capacity-benchmarks.md): Comparing capacity between releases
- [capacity-classes](capacity-classes.md): Capacity classes
- [cascade](cascade.md): The cascade after a mass failure
- [chain-archive](chain-archive.md): The chain's old records live on disk
- [chain-deadlines](chain-deadlines.md): Chain deadlines
- [chain-migration](chain-migration.md): Opening a chain of format 1
- [chain-recovery](chain-recovery.md): Recovery of the chain
- [channel-delivery](channel-delivery.md): Channel delivery without transport acknowledgements
- [channel-rate-limits](channel-rate-limits.md): Which limit caps one channel
- [checker-exemptions](checker-exemptions.md): What the checkers excuse (J47, J48, J49)
- [checkpoints](checkpoints.md): A node starts from checkpoints
- [chosen-ids](chosen-ids.md): A chosen id without a lookup
- [claim-turns](claim-turns.md): Claim turns
- [client-cost](client-cost.md): What clients cost
- [client-retries](client-retries.md): Client batching and retries
- [client-routing](client-routing.md): Following the leader in the client
- [cold-start](cold-start.md): The first seconds of traffic
- [command-retries](command-retries.md): Repeating a command without paying twice
- [command-trust](command-trust.md): What a command trusts
- [commit-rule](commit-rule.md): Commit rule
- [commit-speed](commit-speed.md): Commit speed on separate machines
- [compaction](compaction.md): Compactions and table files
- [cost-of-fixes](cost-of-fixes.md): What the bug fixes after 0.3.0 cost
- [credit-receipt](credit-receipt.md): The wallet fetches the credit from the destination
- [cross-ledger-transfers](cross-ledger-transfers.md): Cross-ledger transfers
- [csv-alignment](csv-alignment.md): Rows of a CSV file that do not line up with the header
- [csv-units](csv-units.md): CSV files whose amounts are major units
- [dead-minority-outage](dead-minority-outage.md): The outage beside a dead minority
- [declaration-scope](declaration-scope.md): Declaring members lost to one ledger
- [declared-base-selection](declared-base-selection.md): Who selects a declared base
- [delivery-macs](delivery-macs.md): MACs in place of a delivery's signature checks
- [dense-clusters](dense-clusters.md): Hundreds of nodes on one machine
- [dishonest-majority](dishonest-majority.md): What one captured quorum can do
- [disk-space](disk-space.md): No seat can halt a node
- [earlier-national-runs](earlier-national-runs.md): The national runs of release 0.4 and before
- [echo-latency](echo-latency.md): The echoes' latency, and unanimity timeouts
- [echoes-and-witnesses](echoes-and-witnesses.md): Echoes, acknowledged locks and witnesses
- [efficiency](efficiency.md): Throughput of eight nodes on 16 cores
- [encoding](encoding.md): Encoding, hashing and the signature rule
- [endorsed-bases](endorsed-bases.md): The chain's side of a freeze without timeouts
- [execution-cost](execution-cost.md): Halving the cost of execution and of the SDK
- [failover-measurements](failover-measurements.md): Measuring failover
- [failover](failover.md): Leader failover inside an epoch
- [failure-detector](failure-detector.md): One failure detector and one progress timer
- [fee-changes](fee-changes.md): Changing a ledger's fee
- [feed](feed.md): One feed for many wallets
- [fifth-format](fifth-format.md): Format 5: one gate for all changed rules
- [final-check](final-check.md): The speed of the lab's final check
- [first-release-performance](first-release-performance.md): Measurements of the first release
- [flow-control](flow-control.md): Flow control between ledgers
- [former-participants](former-participants.md): When a former participant deletes a ledger
- [fourth-format](fourth-format.md): Format 4: prunable bodies and `MultiTransfer`
- [gateway](gateway.md): The gateway
- [generative-coalition](generative-coalition.md): A generative coalition replaces the menu of attacks
- [grants-and-holds](grants-and-holds.md): Grants, holds and splits
- [hashing-stage](hashing-stage.md): What kept one ledger from using a machine
- [header-proofs](header-proofs.md): Proving a header through a descendant
- [heap-sizes](heap-sizes.md): The heap of a node with its own machine
- [history-index](history-index.md): Storing results and indexing history
- [id-horizon](id-horizon.md): Ids that need no history
- [idle-compiler](idle-compiler.md): The optimizing compiler on one core
- [keys-by-default](keys-by-default.md): Recovery keys by default, and passphrases as bytes
- [late-credit-reports](late-credit-reports.md): Credits that a tester's checker reported as late
- [latency-trace](latency-trace.md): Where a transfer's time goes
- [launchers](launchers.md): Launchers and the build directory
- [lead-policy](lead-policy.md): When load moves the lead
- [leads](leads.md): Suspected bugs that did not repeat, or were not tried
- [ledger-age](ledger-age.md): Whether an old ledger costs more
- [ledger-state](ledger-state.md): Ledger state
- [linger](linger.md): Letting small updates linger
- [liveness-seeds](liveness-seeds.md): Eleven seeds that missed a deadline
- [lottery-fairness](lottery-fairness.md): Lottery fairness
- [lower-base](lower-base.md): Resuming a ledger below a lost base
- [member-selected-bases](member-selected-bases.md): Members select and endorse a freeze's base
- [member-statements](member-statements.md): Proving that an id is unused, and that an old header is real
- [mutants](mutants.md): Which tests find the simulator's mutants (J47)
- [national-scale](national-scale.md): What grows with 700 operators
- [node-jvm](node-jvm.md): A node's JVM and threads
- [one-peer-protocol](one-peer-protocol.md): One peer protocol
- [open-periods](open-periods.md): Reads beyond what the ledger has
- [outdated-clients](outdated-clients.md): Refusing an outdated client before its debit
- [overload](overload.md): Overload
- [packets](packets.md): The packets of a small node
- [parallel-hashing](parallel-hashing.md): Hashing an update on several cores
- [payment-requests](payment-requests.md): Payment requests that the ledger enforces
- [payouts](payouts.md): Payouts, orders and block space
- [peer-budgets](peer-budgets.md): Identity and time budgets of connections
- [placement](placement.md): Assigning operators to machines
- [private-receipts](private-receipts.md): Receipts without balances
- [promise-check](promise-check.md): The promise check
- [promise-checker](promise-checker.md): The promise checker
- [protocol-review](protocol-review.md): Review of replication and settlement
- [racing-paths](racing-paths.md): Racing the two paths
- [rations](rations.md): Rationing what costs its sender nothing
- [read-authorization](read-authorization.md): Read authorization
- [release-check-0-4](release-check-0-4.md): The independent check of 0.4.0
- [repeated-ids](repeated-ids.md): Paying once per id
- [replaced-tests](replaced-tests.md): Replaced tests of format 4
- [replay-window](replay-window.md): A replay window without pauses
- [replica-driver](replica-driver.md): One driver per replica, and proofs before execution
- [replication-review](replication-review.md): Review of the new storage, driver, timers and admission
- [replication-structure](replication-structure.md): The structure of the replication core
- [request-tags](request-tags.md): Request tags in place of the members' signature checks
- [reserves-and-netting](reserves-and-netting.md): Reserves and netting
- [review-0-5](review-0-5.md): Independent review of release 0.5.0's declarations, changed tests and limits
- [rollback](rollback.md): Rolling back by an undo log
- [roofline](roofline.md): Roofline
- [rotation-pause](rotation-pause.md): The pause when one conviction rotates 30 quorums
- [runbook-checker](runbook-checker.md): Checkers that declare a loss
- [saturated-pacing](saturated-pacing.md): Fewer updates on saturated machines
- [scale](scale.md): Long and large runs in the simulator
- [seats](seats.md): The chain draws the seats
- [second-format](second-format.md): Adding fields without changing stored hashes
- [second-release-performance](second-release-performance.md): Performance of release 0.2
- [session-keys](session-keys.md): Session signing keys in place of request tags
- [simulated-cpu](simulated-cpu.md): Simulated CPU time
- [simulator-exemptions](simulator-exemptions.md): What the simulator exempts
- [simulator-findings](simulator-findings.md): Simulator findings
- [slow-members](slow-members.md): One slow, cold or dead member
- [snapshots](snapshots.md): Snapshots and index growth without pauses
- [stalling-leader](stalling-leader.md): A leader whose machine loses time
- [statement-origins](statement-origins.md): A statement's origins, and an operator's earnings
- [storage](storage.md): Storage
- [store-cpu](store-cpu.md): The store's processor time
- [stored-records](stored-records.md): The stored records of format 4
- [successor-quorum](successor-quorum.md): Who chooses the new operator's quorum
- [symmetric-quorum-draw](symmetric-quorum-draw.md): Every member draws the next quorum
- [takeover-base](takeover-base.md): Where a ledger resumes after a takeover
- [takeover-transactions](takeover-transactions.md): Transactions per takeover
- [third-release-performance](third-release-performance.md): Performance of release 0.3
- [tiny-updates](tiny-updates.md): The CPU cost of tiny updates
- [transfer-cpu](transfer-cpu.md): CPU per transfer
- [transport](transport.md): Transport and the core loop
- [typescript-batch-parts](typescript-batch-parts.md): Batches in parts, in TypeScript and on the web page
- [typescript-batches](typescript-batches.md): 20,000 payments from TypeScript, and following the leader
- [typescript-chosen-ids](typescript-chosen-ids.md): Chosen ids without a lookup in TypeScript
- [typescript-defects](typescript-defects.md): How the TypeScript SDK's and the page's defects were missed
- [uneven-machines](uneven-machines.md): Measuring on uneven machines
- [unreachable-leader](unreachable-leader.md): A leader that only its members can reach
- [unwitnessed-epochs](unwitnessed-epochs.md): Epochs without witnesses
- [waiting-credits](waiting-credits.md): Credits that wait for headroom or for the clock
- [wallet-recovery](wallet-recovery.md): Wallet recovery
- [web-and-typescript](web-and-typescript.md): The TypeScript SDK and the explorer
- [web-state](web-state.md): What the web page stores, and what it asks the ledger
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [withheld-reveal](withheld-reveal.md): A withheld lottery secret

## Open bugs

- [backlog-of-outage-ends-late](bugs/backlog-of-outage-ends-late.md): Payments that waited through an outage end late
- [bare-signer-charge-rejected](bugs/bare-signer-charge-rejected.md): Java with a bare Signer reports a paid charge as rejected
- [chain-forks-after-joint-rollback](bugs/chain-forks-after-joint-rollback.md): The chain forks if its file journal and every holder of the later blocks are rolled back
- [competing-payment-refunds-completed-one](bugs/competing-payment-refunds-completed-one.md): After a declaration, a competing payment of a request gets the completed one refunded
- [credit-calls-fall-behind](bugs/credit-calls-fall-behind.md): The calls for credits fall behind an overloaded ledger's commits
- [damaged-index-row-drops-store](bugs/damaged-index-row-drops-store.md): One damaged index row makes a node move its whole store aside
- [derived-charge-id-pays-twice](bugs/derived-charge-id-pays-twice.md): Under a grant, the derived form of a UUID key pays that key again
- [diverged-channel-stays-closed](bugs/diverged-channel-stays-closed.md): A channel that diverged under 0.3.0 or earlier stays closed, with its wrong amounts
- [final-repeat-after-release](bugs/final-repeat-after-release.md): The repeat of a capture that adds `isFinal` completes once the hold has ended
- [forwards-gain-lead](bugs/forwards-gain-lead.md): A member gains a quiet ledger's lead by forwarding requests
- [gap-blocks-rotation-to-existing-key](bugs/gap-blocks-rotation-to-existing-key.md): After a permanent gap, a rotation to an existing key times out
- [gap-blocks-statement](bugs/gap-blocks-statement.md): After a permanent gap, a statement of a later period can time out
- [gateway-copy-misses-withheld-events](bugs/gateway-copy-misses-withheld-events.md): Open: a gateway's copy can miss a wallet's `wallet.withheld` events
- [history-gap-refuses-derived-ids](bugs/history-gap-refuses-derived-ids.md): A permanent gap refuses payment requests, named batches and key recovery
- [j1-concurrent-batch-row](bugs/j1-concurrent-batch-row.md): A batch row was paid twice by a payment or a batch that overlapped its run (J1)
- [j17-minority-and-partitioned-member](bugs/j17-minority-and-partitioned-member.md): A dishonest minority and one partitioned member depose an honest operator (J17)
- [j21-payments-lock-operator-funds](bugs/j21-payments-lock-operator-funds.md): Payments lock the funds of the destination's operator (J21)
- [j22-successive-dishonest-leaders](bugs/j22-successive-dishonest-leaders.md): Successive dishonest leaders keep a transfer open for over 3 blocks
- [j23-deadline-across-partition](bugs/j23-deadline-across-partition.md): A transfer across a partition stays open for over 3 blocks
- [j28-minority-pauses-ledger](bugs/j28-minority-pauses-ledger.md): A minority that is down pauses a ledger
- [j29-full-escalation-slots](bugs/j29-full-escalation-slots.md): A censor can keep the escalation slots full
- [j30-false-overload](bugs/j30-false-overload.md): A false pause or refusal throttles a ledger without limit
- [j31-slow-minority](bugs/j31-slow-minority.md): A minority can slow a ledger down and keep its seats
- [j32-leader-splits-heads](bugs/j32-leader-splits-heads.md): A dishonest leader forces a freeze that blames nobody (J32)
- [j35-lead-on-slow-machine](bugs/j35-lead-on-slow-machine.md): The lead can stay on a slow machine
- [j36-client-waits](bugs/j36-client-waits.md): Three kinds of call wait for members or the chain (J36)
- [j37-missing-headroom](bugs/j37-missing-headroom.md): Missing headroom refunds or delays payments
- [j41-paid-request-quota](bugs/j41-paid-request-quota.md): A flood of paid requests gets other payers refunded
- [j43-voters-for-forged-delivery](bugs/j43-voters-for-forged-delivery.md): Members that vote for a forged delivery are not convicted (J43)
- [j44-bearer-read-grant](bugs/j44-bearer-read-grant.md): A copied read grant opens the wallet
- [j44-timing-shows-used-id](bugs/j44-timing-shows-used-id.md): The response time shows whether a wallet has used an id
- [key-case-pays-twice](bugs/key-case-pays-twice.md): A gateway's key in mixed case pays again in another client
- [late-repair-needs-approval](bugs/late-repair-needs-approval.md): A repair needs the administrator's approval if the peer answers late, or no node holds its proof
- [late-transfer-in-random-seeds](bugs/late-transfer-in-random-seeds.md): Late signatures keep a transfer open while an honest member is down
- [ledger-without-a-copy-stalls-peers](bugs/ledger-without-a-copy-stalls-peers.md): A genesis ledger without any copy never resumes, and stalls a peer's recovery
- [liquidity-pays-for-void-payment](bugs/liquidity-pays-for-void-payment.md): A liquidity provider pays for a void local payment
- [lost-id-applies-second-payment](bugs/lost-id-applies-second-payment.md): One id applies two different payments during a repair
- [lowered-base-diverges-channel](bugs/lowered-base-diverges-channel.md): A base that is lowered beside a frozen peer diverges their channel
- [majority-with-slow-clocks](bugs/majority-with-slow-clocks.md): A majority whose clocks step back stalls a ledger during a chain outage
- [minority-stalls-every-redraw](bugs/minority-stalls-every-redraw.md): A dishonest minority stalls a ledger for as long as every redraw seats it
- [operator-in-own-quorum](bugs/operator-in-own-quorum.md): A lottery's winner stays a member of the ledger that it operates
- [overload-delays-other-ledgers](bugs/overload-delays-other-ledgers.md): An overloaded ledger delays the other ledgers of its machines
- [paid-split-reported-late](bugs/paid-split-reported-late.md): Under a rate limit, a paid split is reported late
- [payer-uses-guessed-capture-id](bugs/payer-uses-guessed-capture-id.md): A payer can use up a capture's id that it guesses
- [payments-wait-for-backfilling-majority](bugs/payments-wait-for-backfilling-majority.md): Payments wait while most members fetch the history
- [rate-ends-with-its-leader](bugs/rate-ends-with-its-leader.md): The sources flood an overloaded ledger after its leader dies
- [replaced-key-charges-mandates](bugs/replaced-key-charges-mandates.md): A replaced key charged the mandates and holds that its wallet had received
- [restarts-beside-dead-member-pause-ledger](bugs/restarts-beside-dead-member-pause-ledger.md): With one member down, a restart of all other participants pauses the ledger for up to 3 blocks
- [revoked-key-at-partitioned-member](bugs/revoked-key-at-partitioned-member.md): A member that is cut off still accepts a revoked key
- [saturated-member-freezes-ledger](bugs/saturated-member-freezes-ledger.md): One dead member and one saturated member freeze a ledger
- [shortened-split-completes-after-repair](bugs/shortened-split-completes-after-repair.md): A split without its void rows is reported as completed
- [silence-count-lost](bugs/silence-count-lost.md): Newcomers that miss the former members' counts time an operator's silence from zero
- [slot-reads-miss-deadline](bugs/slot-reads-miss-deadline.md): The reads before a refund or the payment of a request have no deadline
- [split-key-pays-twice](bugs/split-key-pays-twice.md): A UUID that is a gateway split's key and the id of an SDK's split pays twice
- [underscore-name-loses-host-header](bugs/underscore-name-loses-host-header.md): For a name with an underscore, Java sends the IP address as `Host`
- [undetected-member-rollback](bugs/undetected-member-rollback.md): An honest member on an old disk signs twice if no answering peer shows it what it signed
- [unproven-update-precedes-void-withdrawal](bugs/unproven-update-precedes-void-withdrawal.md): An unproven update spends a balance before a void withdrawal is debited again
- [vacancy-without-candidate](bugs/vacancy-without-candidate.md): A deposed operator gets no successor while every member operates 8 ledgers
- [view-keys-multiply-update-cost](bugs/view-keys-multiply-update-cost.md): View keys multiply the cost of a full update
- [void-keys-invent-debits](bugs/void-keys-invent-debits.md): For 30 blocks after a declaration, two dishonest majorities can invent debits

## Fixed bugs, and reports that became limits

- [a2-unforced-declaration-with-liar](bugs/a2-unforced-declaration-with-liar.md): One dishonest survivor chose the base of an unforced declaration
- [a3-journal-rollback-forks-chain](bugs/a3-journal-rollback-forks-chain.md): A rollback of the chain's host forked the chain
- [abandoned-call-counts-as-overloaded](bugs/abandoned-call-counts-as-overloaded.md): An abandoned call counted as overloaded
- [accept-ignores-zero-quality](bugs/accept-ignores-zero-quality.md): `Accept` with `q=0` selected the binary format
- [address-read-as-price](bugs/address-read-as-price.md): A valid CSV file was refused because an address was read as a price
- [announced-fee-rejects-holds](bugs/announced-fee-rejects-holds.md): An announced fee increase rejected holds 31 days early
- [approval-covers-hidden-similar-payment](bugs/approval-covers-hidden-similar-payment.md): An approval of similar rows covered a payment that the review had not shown
- [arguments-read-after-return](bugs/arguments-read-after-return.md): The SDKs read arguments after the call had returned
- [atomic-part-has-no-claim](bugs/atomic-part-has-no-claim.md): An atomic batch was not ordered against a run of release 0.3.0
- [audit-misses-uncertified-base](bugs/audit-misses-uncertified-base.md): An audit right after a freeze reported a ledger as unavailable
- [audit-reports-created-value](bugs/audit-reports-created-value.md): An audit without a key reported created value beside a stalled ledger
- [auditor-cannot-be-revoked](bugs/auditor-cannot-be-revoked.md): A chain in a container cannot revoke an auditor
- [background-read-drops-store](bugs/background-read-drops-store.md): A node's own read of a damaged old update dropped its store
- [backup-advises-stopping-node](bugs/backup-advises-stopping-node.md): The backup of a starting node advised stopping it
- [backup-fails-when-ledger-is-deleted](bugs/backup-fails-when-ledger-is-deleted.md): A backup called an intact store corrupt
- [backup-locks-out-restart](bugs/backup-locks-out-restart.md): The backup of a stopped node kept it from starting
- [backup-of-damaged-chain](bugs/backup-of-damaged-chain.md): A backup copied a damaged store and succeeded
- [backup-omits-opening-balances](bugs/backup-omits-opening-balances.md): A backup omitted the opening balances
- [backup-omits-tls-files](bugs/backup-omits-tls-files.md): A backup omitted the TLS files
- [backup-stops-node-with-full-archive](bugs/backup-stops-node-with-full-archive.md): A backup beside a full archive volume took the running node off the network
- [bad-sector-halts-node](bugs/bad-sector-halts-node.md): An unreadable sector halted the node at each read or start
- [bad-sector-hides-later-payments](bugs/bad-sector-hides-later-payments.md): One zeroed sector per node voided every later payment
- [base-without-a-copy](bugs/base-without-a-copy.md): A ledger stalls for good if every copy of a freeze's base is lost
- [batch-callback-throws](bugs/batch-callback-throws.md): TypeScript: `sendBatch` threw after it had paid rows
- [batch-id-differs-between-sdks](bugs/batch-id-differs-between-sdks.md): Some batch names gave different batches in Java and TypeScript
- [batch-mistakes-gateway-payment](bugs/batch-mistakes-gateway-payment.md): A batch took gateway payments for rows of release 0.2
- [batch-needs-chain-for-old-row-log](bugs/batch-needs-chain-for-old-row-log.md): While the chain was down, a batch whose rows were paid some epochs ago timed out
- [batch-needs-rejection-quota](bugs/batch-needs-rejection-quota.md): A flood of rejections stops a wallet's batches after four runs
- [batch-outage-exit-1](bugs/batch-outage-exit-1.md): A batch that lost the network discarded its results
- [batch-receipt-overwritten](bugs/batch-receipt-overwritten.md): A batch overwrote another wallet's receipt
- [batch-refund-between-reads](bugs/batch-refund-between-reads.md): A repeated batch was refused for a balance that it had
- [batch-refused-after-request](bugs/batch-refused-after-request.md): The payment of a request made later batches look paid
- [batch-repeat-livelock](bugs/batch-repeat-livelock.md): On a slow link, the repeat of a batch of thousands of rows times out
- [batch-repeats-exhaust-rejection-quota](bugs/batch-repeats-exhaust-rejection-quota.md): Repeats of one large batch stopped the batches of every wallet on its ledger
- [batch-result-file-formula](bugs/batch-result-file-formula.md): The result file of `pay-batch` left a formula in a memo unquoted
- [batch-retries-refund-after-review](bugs/batch-retries-refund-after-review.md): A batch retried a row whose refund arrived after the review
- [batch-review-miscounts-captured-hold](bugs/batch-review-miscounts-captured-hold.md): A capture during the review let an uncovered batch pay in part
- [blocked-log-pipe](bugs/blocked-log-pipe.md): A log that nobody read stopped the process
- [busy-cores-freeze-ledgers](bugs/busy-cores-freeze-ledgers.md): Busy cores freeze ledgers without a fault
- [cancelled-alias-reported-as-expired](bugs/cancelled-alias-reported-as-expired.md): The id that loses the race for a key is reported as expired
- [captured-hold-keeps-slot](bugs/captured-hold-keeps-slot.md): A fully captured hold kept one of its wallet's 256 slots
- [catch-up-needs-two-states](bugs/catch-up-needs-two-states.md): A node whose heap held its ledger ran out of memory when it caught up, or imported its genesis
- [chain-clock-ahead-no-leader](bugs/chain-clock-ahead-no-leader.md): A rolling restart without the chain stalls every ledger if the chain's clock was ahead
- [chain-disk-and-certificate-alerts-cannot-fire](bugs/chain-disk-and-certificate-alerts-cannot-fire.md): The disk and certificate alerts could not fire for the chain
- [chain-down-after-handover](bugs/chain-down-after-handover.md): After a handover, old entries needed the chain
- [chain-down-restart-forgets-delivery](bugs/chain-down-restart-forgets-delivery.md): A source that restarts during a chain outage stops delivering earlier debits
- [chain-failback-reinstates-auditor](bugs/chain-failback-reinstates-auditor.md): A restore of the chain on its former host reinstated a revoked auditor
- [chain-fork-convicts-honest-nodes](bugs/chain-fork-convicts-honest-nodes.md): A fork of the chain convicted honest nodes, and two chains raised no alert
- [chain-queue-one-address](bugs/chain-queue-one-address.md): One address kept the nodes' transactions off the chain
- [chain-refuses-newcomers-blocks](bugs/chain-refuses-newcomers-blocks.md): A restored chain forked beside a running operator that had joined after the backup
- [chain-replay-forfeits-stake](bugs/chain-replay-forfeits-stake.md): A node forfeited its stake while it read an old chain
- [chain-replay-loses-ledger](bugs/chain-replay-loses-ledger.md): A wiped or restored node lost its ledger while it read an old chain
- [chain-restore-of-format-1-forks](bugs/chain-restore-of-format-1-forks.md): A chain restored from its pre-upgrade backup signed a second branch
- [chain-restore-reinstates-auditor](bugs/chain-restore-reinstates-auditor.md): A restore beside an older genesis file still reinstated a revoked auditor
- [chain-restore-reverts-parameters](bugs/chain-restore-reverts-parameters.md): A restore of the chain reinstated a revoked auditor
- [chain-returns-to-former-host](bugs/chain-returns-to-former-host.md): A chain that returned to its former host forked
- [chain-signs-over-known-blocks](bugs/chain-signs-over-known-blocks.md): The chain signed second blocks although its host showed later ones
- [chain-status-misses-paused-members](bugs/chain-status-misses-paused-members.md): `chain status` said that no ledger waits beside a stalled one
- [chain-waits-for-moved-node](bugs/chain-waits-for-moved-node.md): A rebooted chain waits for a node that has moved
- [chown-stops-the-chain](bugs/chown-stops-the-chain.md): After `chown -R` the chain waited for a dead node
- [cli-final-capture-leaves-hold-open](bugs/cli-final-capture-leaves-hold-open.md): `hold capture --final` succeeded and left the hold open
- [cluster-up-fails-after-operator-commands](bugs/cluster-up-fails-after-operator-commands.md): `cluster up` failed after an operator changed a key or a port
- [coarse-timer-exception](bugs/coarse-timer-exception.md): A timer that threw dropped other timers
- [completed-request-refunded](bugs/completed-request-refunded.md): A declaration turned a completed payment from an intact ledger into a refund
- [concurrent-batch-overwrites-results](bugs/concurrent-batch-overwrites-results.md): `pay-batch` overwrote the result file of a concurrent batch
- [concurrent-refunds-reread-slots](bugs/concurrent-refunds-reread-slots.md): Concurrent refunds of one payment read every slot again after each conflict
- [concurrent-requests-exhaust-heap](bugs/concurrent-requests-exhaust-heap.md): Concurrent refunds and payments of requests exhausted the heap
- [conflict-names-derived-id](bugs/conflict-names-derived-id.md): A conflict named an unused id, which then paid again
- [conflict-names-queued-deposit](bugs/conflict-names-queued-deposit.md): A conflict named a deposit that never applied
- [conversion-forfeits-stake](bugs/conversion-forfeits-stake.md): A long data conversion forfeits the stake
- [conversion-hides-lost-log](bugs/conversion-hides-lost-log.md): Damage during a conversion went unnoticed, and the store lost its newest rows
- [convicted-operator-status](bugs/convicted-operator-status.md): `operator status` exited with 0 for a convicted operator
- [corrected-clock-stalls-ledgers](bugs/corrected-clock-stalls-ledgers.md): One member whose time is ahead after a restart stalls its ledgers during a chain outage
- [crash-forgets-accepted-resignation](bugs/crash-forgets-accepted-resignation.md): A crash lost a resignation that the node had accepted
- [csv-memo-differs-between-web-and-cli](bugs/csv-memo-differs-between-web-and-cli.md): The web wallet and the command line read different memos from one CSV file
- [csv-split-amount-with-currency-name](bugs/csv-split-amount-with-currency-name.md): A row of `12,50 Euro` paid 12
- [csv-split-amount-with-currency](bugs/csv-split-amount-with-currency.md): A row of `1,250 USD` paid 1
- [csv-thousands-separator](bugs/csv-thousands-separator.md): A row of `1,250` paid 1
- [d1-freeze-waits-for-lost-witnesses](bugs/d1-freeze-waits-for-lost-witnesses.md): A freeze waited for witnesses that had announced the loss of their disks
- [d2-silent-peer-blocks-requests](bugs/d2-silent-peer-blocks-requests.md): After a declaration, one unrelated dead ledger blocked requests, grants and cancellations for good
- [damage-hides-discarded-deposit](bugs/damage-hides-discarded-deposit.md): Damage in a replaced store hid a deposit of a discarded branch
- [damaged-chain-store-blocks-later-reboot](bugs/damaged-chain-store-blocks-later-reboot.md): A damaged store from a finished restore stopped the chain after a later reboot
- [dead-member-hides-paid-request](bugs/dead-member-hides-paid-request.md): While a ledger could not commit, a paid request's status was `unknown`
- [debit-before-divergence-notice](bugs/debit-before-divergence-notice.md): A debit on a diverged channel was lost if the source had no notice yet
- [declaration-ignores-salvaged-outsider](bugs/declaration-ignores-salvaged-outsider.md): A declaration ignored a copy on a node outside the ledger
- [declaration-voids-readable-updates](bugs/declaration-voids-readable-updates.md): A forced declaration voided updates that a salvage had read
- [declare-base-ignores-replaced-store](bugs/declare-base-ignores-replaced-store.md): `declare-base` voided payments that a running node's replaced store held
- [declared-holder-is-given-up-again](bugs/declared-holder-is-given-up-again.md): `declare-base` gives up a holder that only an earlier declaration named
- [declared-id-gives-up-its-copy](bugs/declared-id-gives-up-its-copy.md): `declare-lost --force` gives up the copy of a running node among its ids
- [delayed-recovery-reinstalls-rotated-key](bugs/delayed-recovery-reinstalls-rotated-key.md): A delayed recovery reinstalls a key that the signing key has installed and replaced
- [deleted-lock-file](bugs/deleted-lock-file.md): Deleting `lock` admitted a second process
- [deleted-store-stalls-ledger](bugs/deleted-store-stalls-ledger.md): A ledger still waited after an unreadable store was deleted
- [denial-waits-for-tick](bugs/denial-waits-for-tick.md): A member's `not_found` waited for a tick, and a review missed unopened recipients
- [deposed-operator-is-told-to-leave](bugs/deposed-operator-is-told-to-leave.md): `operator status` told a deposed operator only how to leave
- [deposit-from-stolen-account-waits-63-blocks](bugs/deposit-from-stolen-account-waits-63-blocks.md): A deposit from a stolen key's account waited 63 blocks for the thief's account
- [deposit-in-flight-from-another-account](bugs/deposit-in-flight-from-another-account.md): A deposit in flight applies again if its repeat names another account
- [deposit-repeat-after-rotation-back](bugs/deposit-repeat-after-rotation-back.md): A deposit id applied twice after a rotation back to the first key
- [deposit-repeat-after-rotation](bugs/deposit-repeat-after-rotation.md): A deposit id applied twice across a key rotation
- [deposit-repeat-denied-after-rotation](bugs/deposit-repeat-denied-after-rotation.md): The repeat of a completed deposit of 0.3.0 is a conflict after a rotation
- [deposit-repeat-names-replaced-key](bugs/deposit-repeat-names-replaced-key.md): A deposit id applied twice if its repeat named a replaced key
- [deposit-signed-after-rotation](bugs/deposit-signed-after-rotation.md): A waiting deposit signed its order after a key rotation, and applied twice
- [depositions-leave-no-candidate](bugs/depositions-leave-no-candidate.md): After many depositions, one dead node stalls every ledger
- [derived-id-collisions](bugs/derived-id-collisions.md): Derived ids fell into reserved ranges
- [derived-id-pays-after-uuid-key](bugs/derived-id-pays-after-uuid-key.md): A gateway's derived id pays again after its UUID key
- [descheduled-frame-starves-peers](bugs/descheduled-frame-starves-peers.md): A descheduled frame withheld all peers' frames for up to 25 turns
- [discarded-branch-loses-payments](bugs/discarded-branch-loses-payments.md): The repair of a chain fork can lose completed payments
- [dishonest-minority-evades-base-fence](bugs/dishonest-minority-evades-base-fence.md): A dishonest minority can complete a payment that `declare-base` then voids
- [dry-run-accepts-paid-request](bugs/dry-run-accepts-paid-request.md): `pay --dry-run` accepted a paid request and a reserved id
- [dry-run-accepts-used-id](bugs/dry-run-accepts-used-id.md): A dry run accepted an id that was used for other content
- [dry-run-ignores-fee-limit](bugs/dry-run-ignores-fee-limit.md): A dry run ignored the fee limit
- [dry-run-ignores-relayed-route](bugs/dry-run-ignores-relayed-route.md): During a chain outage, polls of the members ignored a handover
- [early-touch-of-skip-file-is-ignored](bugs/early-touch-of-skip-file-is-ignored.md): The chain silently ignored a skip file that was touched too early
- [edit-before-recovery-is-ignored](bugs/edit-before-recovery-is-ignored.md): A restored chain ignored an edit of its genesis file
- [edited-first-row-pays-again](bugs/edited-first-row-pays-again.md): Another wallet paid a batch again after an edit of its result file's first row
- [edited-result-file-is-overwritten](bugs/edited-result-file-is-overwritten.md): Another wallet overwrote an edited result file, and paid every row again
- [edited-split-pays-after-repair](bugs/edited-split-pays-after-repair.md): After a repair, an edited split pays its new rows
- [emptied-mount-point-blocks-chain](bugs/emptied-mount-point-blocks-chain.md): An emptied mount point stopped a restored chain
- [empty-key-file-after-full-disk](bugs/empty-key-file-after-full-disk.md): A full disk left an empty key file
- [etcd-log-outgrows-trim](bugs/etcd-log-outgrows-trim.md): The etcd members kept 100,000 blocks in memory
- [etcd-member-on-new-host](bugs/etcd-member-on-new-host.md): The manual's steps for an etcd member at another address could not work
- [etcd-member-replacement-fails](bugs/etcd-member-replacement-fails.md): The documented replacement of an etcd member never joined
- [etcd-name-with-dead-first-address](bugs/etcd-name-with-dead-first-address.md): The chain tried only the first address of an etcd endpoint
- [etcd-page-never-shrinks](bugs/etcd-page-never-shrinks.md): A page of the etcd journal did not shrink after a timeout
- [expired-batch-row-signed-again-unchecked](bugs/expired-batch-row-signed-again-unchecked.md): TypeScript signed an expired batch row again without reading the history
- [expired-copy-fails-fresh-request](bugs/expired-copy-fails-fresh-request.md): A valid request got 410 `expired`, and was paid
- [expired-delegation-reads-outcomes](bugs/expired-delegation-reads-outcomes.md): An expired delegation read a wallet's outcomes
- [expired-holds-block-grants](bugs/expired-holds-block-grants.md): Expired holds counted towards the limits on grants
- [expiry-chosen-without-header](bugs/expiry-chosen-without-header.md): A request or token that is prepared while a lagging ledger is unreachable is refused
- [explorer-shows-stale-totals-as-current](bugs/explorer-shows-stale-totals-as-current.md): The explorer showed a cut-off operator's old totals as current
- [failover-denies-completed-credit](bugs/failover-denies-completed-credit.md): After a leader's crash, clients denied a completed payment
- [fee-decrease-rejects-payments](bugs/fee-decrease-rejects-payments.md): After a fee decrease, a ledger without the chain rejected every payment
- [feed-flood-refuses-view-keys](bugs/feed-flood-refuses-view-keys.md): A flood of feeds refuses other wallets' new view keys
- [feed-follower-retains-events](bugs/feed-follower-retains-events.md): The TypeScript follower kept every event while a ledger was stalled
- [finished-batch-keeps-row-claim](bugs/finished-batch-keeps-row-claim.md): A batch that was finished with an appended row counted as unfinished
- [finished-batch-refuses-next-id](bugs/finished-batch-refuses-next-id.md): A finished batch refused the same rows under another id
- [first-dns-address-only](bugs/first-dns-address-only.md): One dead address of a host name cut off nodes and clients
- [first-payment-needs-chain](bugs/first-payment-needs-chain.md): A client without a cached route cannot pay while the chain is down
- [force-gives-up-newly-silent-holder](bugs/force-gives-up-newly-silent-holder.md): `declare-lost --force` gives up a holder that fell silent after the preview
- [forced-declaration-voids-unproven-update](bugs/forced-declaration-voids-unproven-update.md): A forced declaration voided a payment that the operator held without its certificate
- [fork-attack-never-delivered](bugs/fork-attack-never-delivered.md): The lab's forger sometimes never showed a forgery to a member
- [fork-counts-as-served](bugs/fork-counts-as-served.md): A fork in a replaced store made a leader refuse every payment
- [fork-runbook-creates-money](bugs/fork-runbook-creates-money.md): The runbook for a chain fork credited a discarded deposit
- [fork-runbook-leaves-nodes-forked](bugs/fork-runbook-leaves-nodes-forked.md): The runbook for a chain fork left nodes on both branches
- [full-disk-start-exits-1](bugs/full-disk-start-exits-1.md): A start on a full disk exited with 1
- [fund-pays-mistyped-raw-account](bugs/fund-pays-mistyped-raw-account.md): `cluster fund --raw-account` paid a key without a balance
- [gap-blocks-deposit-with-id](bugs/gap-blocks-deposit-with-id.md): After a permanent gap, a deposit with a chosen id times out
- [gap-blocks-first-rotation](bugs/gap-blocks-first-rotation.md): After a permanent gap, no signing key could be replaced
- [gap-blocks-quiet-wallets](bugs/gap-blocks-quiet-wallets.md): After a permanent gap, a wallet with few entries could not deposit or use the web page
- [gap-blocks-withdraw-command](bugs/gap-blocks-withdraw-command.md): After a permanent gap, the withdraw command timed out
- [gap-hides-outcome-from-repeat](bugs/gap-hides-outcome-from-repeat.md): After a permanent gap, the repeat of a completed payment was `unknown`
- [gateway-capture-ignores-final-flag](bugs/gateway-capture-ignores-final-flag.md): The gateway could not compare a capture's `is_final`
- [gateway-code-counts-as-answer](bugs/gateway-code-counts-as-answer.md): A gateway's error with a known `code` passed for the chain's answer
- [gateway-drops-events-of-new-wallets](bugs/gateway-drops-events-of-new-wallets.md): An operator made the gateway drop the events of new wallets
- [gateway-excess-refund-gets-400](bugs/gateway-excess-refund-gets-400.md): A refund above its payment got 400
- [gateway-exits-on-full-disk](bugs/gateway-exits-on-full-disk.md): The gateway exited on a full disk
- [gateway-json-error-not-retried](bugs/gateway-json-error-not-retried.md): TypeScript's chain queries did not retry a gateway's JSON error
- [gateway-key-as-id-misses-request-in-flight](bugs/gateway-key-as-id-misses-request-in-flight.md): A gateway's key as `--id` misses its request in flight
- [gateway-key-equal-to-earlier-id](bugs/gateway-key-equal-to-earlier-id.md): A key that equalled an earlier outcome's id got that outcome
- [gateway-sends-withheld-events-of-stranger](bugs/gateway-sends-withheld-events-of-stranger.md): A stranger caused signed `wallet.withheld` events
- [gateway-takes-foreign-wallet-as-own](bugs/gateway-takes-foreign-wallet-as-own.md): A leader made the gateway adopt a foreign wallet
- [genesis-host-with-trailing-dot](bugs/genesis-host-with-trailing-dot.md): A network whose host name ended with a dot never started
- [grant-creation-follows-revocation](bugs/grant-creation-follows-revocation.md): A delayed creation could follow the revocation of its grant
- [grant-flood-fills-table](bugs/grant-flood-fills-table.md): A flood of grants refuses other wallets' grants and holds
- [grant-pays-payment-request](bugs/grant-pays-payment-request.md): A grant's key could pay a payment request
- [grant-under-key-survives-revocation](bugs/grant-under-key-survives-revocation.md): A grant survived the revocation of its UUID key
- [half-converted-store-stalls-recovery](bugs/half-converted-store-stalls-recovery.md): A recovery cannot read a store whose conversion did not finish
- [health-serving-while-payments-wait](bugs/health-serving-while-payments-wait.md): A ledger reports `serving` while it refuses every new payment
- [hidden-snapshot-strands-ledger](bugs/hidden-snapshot-strands-ledger.md): The repair of a chain fork left a ledger without any state
- [history-gap-refuses-all-payments](bugs/history-gap-refuses-all-payments.md): A gap in every copy of the history locks a ledger's money
- [history-lacks-request](bugs/history-lacks-request.md): Histories lacked the request that a credit had paid
- [history-page-livelock](bugs/history-page-livelock.md): On a slow link, duplicate reads keep a page of the history from arriving
- [history-page-starvation](bugs/history-page-starvation.md): One client starves the others' history reads
- [history-read-drops-every-store](bugs/history-read-drops-every-store.md): One client's reads made every node drop its store
- [hold-list-hides-hash-lock](bugs/hold-list-hides-hash-lock.md): `wallet hold list` did not show a hash lock
- [hung-disk-forfeits-stake](bugs/hung-disk-forfeits-stake.md): Under load, a hung disk cost the operator its stake
- [hung-disk-member-keeps-seat](bugs/hung-disk-member-keeps-seat.md): A member whose disk hangs keeps its seat
- [idempotency-key-is-not-the-id](bugs/idempotency-key-is-not-the-id.md): An Idempotency-Key was not the request's id
- [idle-client-chain-outage](bugs/idle-client-chain-outage.md): During a chain outage, an idle TypeScript client signed expired payments
- [idle-client-signs-old-fee](bugs/idle-client-signs-old-fee.md): Clients signed a route's fee as their maximum
- [import-ignores-holds](bugs/import-ignores-holds.md): An import applied a part of a file that was not covered
- [intact-channel-reported-diverged](bugs/intact-channel-reported-diverged.md): An intact channel was reported as diverged
- [interrupted-address-overrides-later-one](bugs/interrupted-address-overrides-later-one.md): An interrupted `operator address` overrides a later one
- [interrupted-backup-leftovers](bugs/interrupted-backup-leftovers.md): An interrupted backup left its files
- [interrupted-conversion-hides-updates](bugs/interrupted-conversion-hides-updates.md): A replaced store whose conversion was interrupted looked intact and empty
- [invalid-chain-answer-blames-receipt](bugs/invalid-chain-answer-blames-receipt.md): An invalid answer of the chain was reported as an invalid receipt
- [invalid-file-leaves-batch-undated](bugs/invalid-file-leaves-batch-undated.md): A run with an invalid file did not date its batch
- [j10-chain-rollback](bugs/j10-chain-rollback.md): A chain on a rolled-back disk signed a second branch
- [j11-unsynced-marker](bugs/j11-unsynced-marker.md): Damage after a power loss could pass as a torn tail
- [j12-key-files](bugs/j12-key-files.md): The recovery key lies beside the signing key, and old key files did not open (J12)
- [j13-raw-account-key](bugs/j13-raw-account-key.md): A mistyped raw account key received a withdrawal (J13)
- [j14-misleading-output](bugs/j14-misleading-output.md): Misleading ids and exit codes of the wallet commands
- [j15-peer-flood](bugs/j15-peer-flood.md): A leader's flood of proposals deposed another ledger's operator
- [j16-substitute-seat](bugs/j16-substitute-seat.md): An honest newcomer seemed to lose its seat (J16)
- [j18-delivery-without-room](bugs/j18-delivery-without-room.md): An honest operator is deposed for a delivery that did not fit (J18)
- [j19-differing-deliveries](bugs/j19-differing-deliveries.md): A captured source has another ledger's honest operator deposed (J19)
- [j2-row-paid-before-batch](bugs/j2-row-paid-before-batch.md): A row that was paid outside its batch over 5 days earlier is paid again (J2)
- [j20-redraw-seats-false-accusers](bugs/j20-redraw-seats-false-accusers.md): A redraw makes false accusers a majority (J20)
- [j25-backlog-beyond-capacity](bugs/j25-backlog-beyond-capacity.md): A load above the capacity keeps transfers waiting for over 3 blocks
- [j26-view-without-slow-member](bugs/j26-view-without-slow-member.md): A leader change under overload stalled a ledger for 10 s
- [j27-disputed-freeze](bugs/j27-disputed-freeze.md): One dead and one diverged member freeze a ledger for over 30 blocks
- [j3-edited-row-of-0-2](bugs/j3-edited-row-of-0-2.md): An edited row of a batch of release 0.2 is paid twice (J3)
- [j33-reload-blocks-node](bugs/j33-reload-blocks-node.md): A rollback blocked all ledgers of a node
- [j34-slow-start](bugs/j34-slow-start.md): A slow start causes a takeover, and costs seats (J34)
- [j38-chain-clock](bugs/j38-chain-clock.md): A wrong clock at the chain's start, and a suspend of its host, shifted every ledger's time
- [j39-redraw-restarts-silence](bugs/j39-redraw-restarts-silence.md): A silent operator keeps its ledger when its quorum is redrawn (J39)
- [j4-hidden-rejected-slot](bugs/j4-hidden-rejected-slot.md): Lying and lagging members hid a rejected slot, so an edited row was paid twice (J4)
- [j40-false-chain-heights](bugs/j40-false-chain-heights.md): False chain heights delayed a node that could not reach the chain
- [j40-forged-submissions](bugs/j40-forged-submissions.md): Forged submissions from one address get other payments refused
- [j40-handshake-eviction](bugs/j40-handshake-eviction.md): One address could keep new peers from connecting
- [j40-large-peer-frame](bugs/j40-large-peer-frame.md): Large peer frames stop a node, and can cost it the lead
- [j41-free-payouts](bugs/j41-free-payouts.md): Free payouts from many ledgers fill every block
- [j41-work-flood](bugs/j41-work-flood.md): A flood with proof of work keeps `Open` out
- [j42-unbounded-growth](bugs/j42-unbounded-growth.md): A former member's disk only grew
- [j43-censor-without-acknowledgements](bugs/j43-censor-without-acknowledgements.md): A censor that acknowledges no heartbeat keeps its stake (J43)
- [j43-late-evidence](bugs/j43-late-evidence.md): Evidence that arrives after the stake's return forfeits nothing (J43)
- [j44-format-1-balances](bugs/j44-format-1-balances.md): The outcome of a payment of release 0.1.0 shows a balance
- [j44-public-refusal](bugs/j44-public-refusal.md): Any payment credential opened a refusal
- [j46-tests-on-two-cores](bugs/j46-tests-on-two-cores.md): Four integration tests failed on two slow cores (J46)
- [j5-repeated-id](bugs/j5-repeated-id.md): An id that is signed again is paid twice (J5)
- [j6-refund-by-payer-and-id](bugs/j6-refund-by-payer-and-id.md): A refund by payer and id took the earliest of several credits
- [j7-restored-members-late-operator](bugs/j7-restored-members-late-operator.md): A freeze loses a completed payment when members are restored and the operator is late (J7)
- [j8-former-members](bugs/j8-former-members.md): Former members could forge proofs for 30 blocks (J8)
- [j9-open-registration](bugs/j9-open-registration.md): Anyone could register operators and capture a quorum
- [java-accepts-balance-of-former-quorum](bugs/java-accepts-balance-of-former-quorum.md): Java clients accepted grants and balances that only former members had signed
- [java-accepts-hold-of-another-key](bugs/java-accepts-hold-of-another-key.md): Java clients showed a hold of another key as the payee's
- [java-batch-pays-before-invalid-row](bugs/java-batch-pays-before-invalid-row.md): A Java batch paid 255 rows, and then threw for an invalid row
- [java-clock-after-suspend](bugs/java-clock-after-suspend.md): After a suspend, the Java SDK signed expired requests
- [java-key-file-of-other-wallet](bugs/java-key-file-of-other-wallet.md): The Java SDK installed a key file of another wallet
- [java-mixed-problem-codes](bugs/java-mixed-problem-codes.md): The Java SDK added up different problem codes to a majority
- [java-outbox-expired-id-pays](bugs/java-outbox-expired-id-pays.md): An id that Java's `sendRequest` had reported as expired paid later
- [java-split-repeat-pays-twice](bugs/java-split-repeat-pays-twice.md): The repeat of a Java split paid an unknown row again
- [java-status-of-unused-ids-times-out](bugs/java-status-of-unused-ids-times-out.md): Java's status of many unused ids timed out
- [java-submit-once-confirms-no-terms](bugs/java-submit-once-confirms-no-terms.md): Java's `submitOnce` reported a plain payment under an attempt's id as the attempt
- [join-never-forms-after-member-loss](bugs/join-never-forms-after-member-loss.md): A new ledger never forms if a drawn member is gone
- [join-succeeds-for-vacated-ledger](bugs/join-succeeds-for-vacated-ledger.md): `join` reported success for a vacated ledger
- [joiner-escaped-in-exported-memo](bugs/joiner-escaped-in-exported-memo.md): An exported memo lost its joiners
- [jvm-warning-in-json-output](bugs/jvm-warning-in-json-output.md): The output of `--json` could start with a JVM warning
- [keyless-audit-false-conservation](bugs/keyless-audit-false-conservation.md): An audit without a key reports value that nobody created
- [keyless-audit-needs-uncertified-base](bugs/keyless-audit-needs-uncertified-base.md): An audit without a key failed right after a freeze, and skipped a check if a ledger opened
- [lab-run-with-joined-operator](bugs/lab-run-with-joined-operator.md): A lab run ended without a report if an operator joined
- [lagging-ledger-strands-payment](bugs/lagging-ledger-strands-payment.md): A payment that starts during a stall of a lagging ledger times out
- [lagging-members-deny-valid-key](bugs/lagging-members-deny-valid-key.md): Restored members deny a valid key, and accept a revoked one
- [lagging-node-denies-new-ledger](bugs/lagging-node-denies-new-ledger.md): A node that lagged behind the chain denied a payment on a new ledger
- [large-batch-stops-running-batch](bugs/large-batch-stops-running-batch.md): A batch of over 65,536 distinct rows stopped an unrelated running one
- [large-memtable-blocks-restart](bugs/large-memtable-blocks-restart.md): With `memtable_mib` of 4096 or more, a process never restarted
- [last-copy-without-handover](bugs/last-copy-without-handover.md): A ledger stalled if its last copy was a snapshot from after an unrecorded handover
- [later-part-pays-beside-shortened-repeat](bugs/later-part-pays-beside-shortened-repeat.md): A run's later part can pay beside a repeat that lacks the void rows
- [leftover-store-stalls-other-ledger](bugs/leftover-store-stalls-other-ledger.md): An old unreadable store stalled a ledger that its node had never been in
- [legacy-match-outlasts-upgrade](bugs/legacy-match-outlasts-upgrade.md): A match of 0.3.0 outlasted the upgrade, and later debits were lost
- [liars-with-late-members](bugs/liars-with-late-members.md): Lying members and late or diskless ones can together lose a completed payment
- [liquidity-id-applies-twice](bugs/liquidity-id-applies-twice.md): A liquidity id applied again after `separate-key`
- [liquidity-repeat-after-handover](bugs/liquidity-repeat-after-handover.md): After a change of ledger, a liquidity id applies twice or its repeat fails
- [liquidity-repeat-after-rotation](bugs/liquidity-repeat-after-rotation.md): After a key rotation on a later ledger, a liquidity release applies twice
- [lone-replay-hides-stall](bugs/lone-replay-hides-stall.md): Replaying nodes reported `degraded` while most members were down
- [long-backlog-accuses-slow-member](bugs/long-backlog-accuses-slow-member.md): A long backlog gets a member with a slow disk accused
- [long-history-blocks-refund-and-deposit](bugs/long-history-blocks-refund-and-deposit.md): In a long history, a refund or deposit timed out at every repeat
- [longer-discarded-branch-forfeits-stake](bugs/longer-discarded-branch-forfeits-stake.md): After the repair of a chain fork, a running operator forfeited its ledger and stake
- [longer-live-store-hides-later-branch](bugs/longer-live-store-hides-later-branch.md): A longer live store hid a later branch in a node's replaced store
- [lookup-fails-after-outage](bugs/lookup-fails-after-outage.md): A payment whose id lookup waits through a stall fails when the ledger resumes
- [lost-capture-race-reports-conflict](bugs/lost-capture-race-reports-conflict.md): A final capture that loses the race for its key reports a conflict
- [lost-debit-stalls-ledger](bugs/lost-debit-stalls-ledger.md): The loss of every copy of an update that others processed stalled the ledger, or broke its channel
- [lost-operators-has-no-effect](bugs/lost-operators-has-no-effect.md): `lost_operators` does nothing
- [lost-recent-update-stalls-ledger](bugs/lost-recent-update-stalls-ledger.md): The loss of every copy of an update after the newest snapshot stalls the ledger
- [lost-results-pay-twice](bugs/lost-results-pay-twice.md): A node that had lost results paid their ids again
- [lost-update-delays-payments](bugs/lost-update-delays-payments.md): Payments wait for up to a day after an update is lost everywhere
- [lost-update-listed-as-complete](bugs/lost-update-listed-as-complete.md): A node listed a history with a lost update as complete
- [lower-base-repeats-abandoned-withdrawal](bugs/lower-base-repeats-abandoned-withdrawal.md): A lower base debited a withdrawal twice
- [lying-leader-passes-dry-run](bugs/lying-leader-passes-dry-run.md): One node's answer made an unopened wallet count as open
- [manifest-bit-hangs-start](bugs/manifest-bit-hangs-start.md): One bit of the manifest made a start hang
- [max-heap-option-stops-node](bugs/max-heap-option-stops-node.md): A node did not start with only `-Xmx` in `TARNWELL_JAVA_OPTS`
- [member-runs-on-at-disk-full](bugs/member-runs-on-at-disk-full.md): A restarted member ran its ledgers at `disk_full` without end
- [member-stuck-at-handover](bugs/member-stuck-at-handover.md): A member stays stuck at a handover
- [members-without-links-refuse-lookups](bugs/members-without-links-refuse-lookups.md): Members that heard only their leader refused every lookup
- [merged-result-file-pays-again](bugs/merged-result-file-pays-again.md): A result file with two payers let each pay the rows of the other
- [missing-manifest](bugs/missing-manifest.md): A missing manifest was a restart loop
- [missing-rocksdb-log](bugs/missing-rocksdb-log.md): A lost RocksDB log file went unnoticed
- [moved-node-keeps-claimed-height](bugs/moved-node-keeps-claimed-height.md): A moved node could not withdraw the height of a removed store
- [moved-node-large-block](bugs/moved-node-large-block.md): A block of over 256 KiB made a restored chain skip moved nodes
- [nested-store-stalls-ledger](bugs/nested-store-stalls-ledger.md): A store in an otherwise empty `store-corrupt-1` stalled every ledger
- [new-key-misses-rejected-charge](bugs/new-key-misses-rejected-charge.md): A payee's new key got `unknown` for a rejected charge of an ended grant
- [newcomer-copy-is-rolled-back](bugs/newcomer-copy-is-rolled-back.md): A freeze loses a completed payment that only a newcomer or a former participant holds
- [nodes-without-chain-refuse-all-payments](bugs/nodes-without-chain-refuse-all-payments.md): Payments stop after 30 blocks if only the clients reach the chain
- [old-cached-route-never-catches-up](bugs/old-cached-route-never-catches-up.md): During a chain outage, an old cached route never caught up
- [old-client-hides-paid-request](bugs/old-client-hides-paid-request.md): While a ledger cannot commit, Java clients of 0.3.0 report a paid request as `unknown`
- [old-damaged-store-blocks-reboot](bugs/old-damaged-store-blocks-reboot.md): A node's old unreadable store stops the chain after a reboot of all hosts
- [old-damaged-store-stalls-recovery](bugs/old-damaged-store-stalls-recovery.md): An old unreadable store stalls the recovery of a later epoch
- [old-members-relay-no-redemption](bugs/old-members-relay-no-redemption.md): Members of 0.3.0 relay no redemption
- [old-node-answers-for-another](bugs/old-node-answers-for-another.md): A node of 0.3.0 at another operator's address let a restored chain fork
- [old-node-hides-replaced-blocks](bugs/old-node-hides-replaced-blocks.md): A node of 0.3.0 did not show the blocks in its replaced stores
- [old-replaced-store-blocks-upgrade](bugs/old-replaced-store-blocks-upgrade.md): An intact replaced store of 0.1.0 or 0.2 stopped the upgraded chain
- [old-restore-hides-damaged-store](bugs/old-restore-hides-damaged-store.md): A restore by 0.3.0 hid a damaged store from the recovery
- [old-review-misses-unopened-recipients](bugs/old-review-misses-unopened-recipients.md): A review by the TypeScript SDK of 0.3.0 misses unopened recipients among thousands
- [old-row-status-is-conflict](bugs/old-row-status-is-conflict.md): The status of a rare row that an earlier release paid is a conflict
- [one-bad-byte-per-node-loses-history](bugs/one-bad-byte-per-node-loses-history.md): One damaged bit per node lost a history
- [one-damaged-update-blocks-all-payments](bugs/one-damaged-update-blocks-all-payments.md): After most members lose their disks, one damaged update at the last holder blocks every payment
- [operator-command-repeats](bugs/operator-command-repeats.md): Three wrong results of operator commands
- [operator-commands-after-key-rotation](bugs/operator-commands-after-key-rotation.md): `release` and `import` worked with neither key after a rotation
- [other-node-answers-chain-recovery](bugs/other-node-answers-chain-recovery.md): Another node at an operator's address let a restored chain fork
- [outdated-target-creates-money](bugs/outdated-target-creates-money.md): After two declarations, a repair credited a payment whose debit was void
- [oversized-tags-out-of-memory](bugs/oversized-tags-out-of-memory.md): One address without a wallet ended a node with `OutOfMemoryError`
- [oversized-update-blocks-backfill](bugs/oversized-update-blocks-backfill.md): An update that books over about 170,000 deposits cannot be backfilled
- [own-debit-shown-as-similar](bugs/own-debit-shown-as-similar.md): The review of a shortened batch showed its own debit as a similar payment
- [own-unreadable-store-is-ignored](bugs/own-unreadable-store-is-ignored.md): The chain ignored its own unreadable store beside restored nodes
- [paid-but-exit-1](bugs/paid-but-exit-1.md): A completed payment exited with 1 and no id
- [paid-capture-reported-rejected](bugs/paid-capture-reported-rejected.md): After a payee's key change, a paid charge was reported as rejected
- [paid-request-of-0-2-not-found](bugs/paid-request-of-0-2-not-found.md): A request that was paid under 0.2 had no entry
- [partial-receipt-blocks-repeat](bugs/partial-receipt-blocks-repeat.md): A partly written receipt made every repeat of a payment exit with 1
- [partial-refund-list](bugs/partial-refund-list.md): A timeout cut off the list of refunds and its sum
- [partial-split-invites-repeat](bugs/partial-split-invites-repeat.md): A partly refunded split invited a second payment
- [participants-flood-small-messages](bugs/participants-flood-small-messages.md): Operators or members could take almost all of a node's core thread with small messages
- [pause-sets-clock-back](bugs/pause-sets-clock-back.md): A member that is paused just after its start takes a late block's time, and refuses updates
- [paused-chain-skips-moved-nodes](bugs/paused-chain-skips-moved-nodes.md): A chain that was paused after its start skipped moved nodes
- [paused-majority-stalls-ledger](bugs/paused-majority-stalls-ledger.md): Members whose disks filled together stalled their ledger for good
- [pay-waits-twice](bugs/pay-waits-twice.md): `wallet pay` waited for its timeout twice on a stalled ledger
- [peer-ignores-selection-below-endorsed-base](bugs/peer-ignores-selection-below-endorsed-base.md): `declare-base` waits without end for a peer ledger that serves
- [pending-file-of-old-key](bugs/pending-file-of-old-key.md): A repeat said that the current key was revoked
- [plain-payment-under-attempt-id](bugs/plain-payment-under-attempt-id.md): A plain payment passed for the payment of a request
- [plain-payment-under-request-id](bugs/plain-payment-under-request-id.md): The id of an unpaid request shows as completed after a plain payment under it
- [presence-restores-unstaked-seats](bugs/presence-restores-unstaked-seats.md): A presence restored the seats of an operator without a stake
- [prevotes-bypass-leader](bugs/prevotes-bypass-leader.md): A member that keeps its prevotes from the leader holds a debit without its credit
- [quarantined-fork-hides-update](bugs/quarantined-fork-hides-update.md): A fork in one replaced store hid the committed update in another
- [queued-declarations-hide-loss](bugs/queued-declarations-hide-loss.md): Declarations in one block void payments that none of them names
- [queued-deposit-repeat-exits-1](bugs/queued-deposit-repeat-exits-1.md): The repeat of a queued deposit fails after a recovery, and the deposit applies
- [raised-failover-timeout-flaps](bugs/raised-failover-timeout-flaps.md): An operator that raises `failover_timeout_ms` keeps losing the lead of its idle ledger
- [raw-account-check-fails-in-outage](bugs/raw-account-check-fails-in-outage.md): A withdrawal to a raw key failed during an outage, and its repeat said that nothing was sent
- [receipt-of-missing-ledger](bugs/receipt-of-missing-ledger.md): TypeScript threw `ProblemError` for a receipt of a missing ledger
- [receipt-overwritten](bugs/receipt-overwritten.md): `--receipt` overwrote another payment's receipt
- [recover-changes-nothing](bugs/recover-changes-nothing.md): `recover` reported success and revoked nothing
- [recover-deletes-signing-key](bugs/recover-deletes-signing-key.md): A repeated `recover` deleted the wallet's signing key
- [recovery-fills-disk](bugs/recovery-fills-disk.md): The recovery from a damaged store cannot finish on a disk that is over half full
- [recovery-never-reaches-third-address](bugs/recovery-never-reaches-third-address.md): The chain's recovery never reached a node behind two silent addresses
- [recovery-reinstalls-stolen-key](bugs/recovery-reinstalls-stolen-key.md): A recovery reinstalled a stolen key after a rotation back to the first key
- [recovery-repeat-misjudges-grants](bugs/recovery-repeat-misjudges-grants.md): A repeated recovery misjudged whether the new key was used
- [recovery-unconfirmed-without-quota](bugs/recovery-unconfirmed-without-quota.md): A recovery left the replaced key its mandates once the quota of unpaid results was used up
- [recovery-without-chain-announces-nothing](bugs/recovery-without-chain-announces-nothing.md): A recovery announced nothing while the chain was down, and exited with 0
- [recreated-grant-resets-limit](bugs/recreated-grant-resets-limit.md): A lost grant that is created again after the repair has its whole limit
- [redemption-needs-chain-route](bugs/redemption-needs-chain-route.md): An operator that reaches only its peers forfeits its stake
- [redraw-counts-stall-twice](bugs/redraw-counts-stall-twice.md): A stall that redrew the quorum could count towards the next redraw
- [redraw-seats-dead-majority](bugs/redraw-seats-dead-majority.md): A freeze could resume with a majority that is down
- [refund-empties-operator-account](bugs/refund-empties-operator-account.md): A refunded payment empties the operator's account although no repeat can fit
- [refund-id-case-pays-twice](bugs/refund-id-case-pays-twice.md): A refund id paid twice in another letter case, beside the gateway
- [refund-in-flight-across-repair](bugs/refund-in-flight-across-repair.md): A refund that is in flight during a forced declaration can pay beside its repeat
- [refund-pays-before-refusing-receipt](bugs/refund-pays-before-refusing-receipt.md): `wallet refund` paid before it refused another refund's receipt file
- [refund-pays-over-plain-receipt](bugs/refund-pays-over-plain-receipt.md): `wallet refund` paid before it refused a plain payment's receipt file
- [refund-repeat-refuses-own-0-2-receipt](bugs/refund-repeat-refuses-own-0-2-receipt.md): A repeated refund of release 0.2 refuses its own receipt
- [refund-repeats-after-repair](bugs/refund-repeats-after-repair.md): A completed refund paid again after a repair
- [refund-status-drops-store](bugs/refund-status-drops-store.md): The status of a refunded payment makes a node with one damaged bit drop its store
- [refunded-capture-loses-fee-reserve](bugs/refunded-capture-loses-fee-reserve.md): After a refunded capture, held money could no longer be captured
- [refunded-split-has-status-completed](bugs/refunded-split-has-status-completed.md): A refunded split had the status completed
- [refused-recovery-applies](bugs/refused-recovery-applies.md): Java reports a recovery as refused, but it applies
- [relayed-blocks-exceed-frame-limit](bugs/relayed-blocks-exceed-frame-limit.md): A page of relayed blocks could exceed the recipient's frame limit
- [relayed-old-block-freezes-ledger](bugs/relayed-old-block-freezes-ledger.md): An old block from a peer froze a ledger during a chain outage
- [released-channel-awaits-notice](bugs/released-channel-awaits-notice.md): After a late repair, the peer's messages waited for up to 16 blocks
- [released-members-ignore-unreadable-store](bugs/released-members-ignore-unreadable-store.md): Members of 0.3.0 did not wait for an upgraded node's replaced store
- [released-programs-refused-without-upgrade-step](bugs/released-programs-refused-without-upgrade-step.md): Inputs that 0.3.0 accepted were refused without an upgrade step
- [repaired-split-expires](bugs/repaired-split-expires.md): After a repair, the gateway reported a paid split as expired
- [repaired-store-voids-payment](bugs/repaired-store-voids-payment.md): Repairing an unreadable store before the node's restart voided a payment
- [repeated-debit-lacks-nonce](bugs/repeated-debit-lacks-nonce.md): A payment that a repair repeated was reported as a repeat
- [repeated-fetches-fill-slow-link](bugs/repeated-fetches-fill-slow-link.md): A restored node behind a slow link does not catch up
- [repeated-final-capture-keeps-hold](bugs/repeated-final-capture-keeps-hold.md): A repair repeated a final capture, and left its hold open
- [repeated-join-ignores-addresses](bugs/repeated-join-ignores-addresses.md): A repeated `operator join` ignored its addresses
- [repeated-payment-changes-event-id](bugs/repeated-payment-changes-event-id.md): A repeated payment got a second webhook id
- [repeated-recovery-key-change-fails](bugs/repeated-recovery-key-change-fails.md): The repeat of a recovery key change was reported as failed
- [repeated-recovery-reinstalls-replaced-key](bugs/repeated-recovery-reinstalls-replaced-key.md): A repeated recovery reinstalled a key that had been replaced
- [repeated-rotation-says-key-was-replaced](bugs/repeated-rotation-says-key-was-replaced.md): A repeated rotation reported the wallet's only signing key as replaced
- [replaced-stores-hold-both-branches](bugs/replaced-stores-hold-both-branches.md): A restored chain returned to the discarded branch of a fork
- [replay-reports-stalled-ledger-as-degraded](bugs/replay-reports-stalled-ledger-as-degraded.md): A stalled ledger was `degraded` while its nodes replayed replaced stores
- [replica-below-gap-never-syncs](bugs/replica-below-gap-never-syncs.md): A replica just below a permanent gap never caught up
- [request-id-missing-from-receipt](bugs/request-id-missing-from-receipt.md): A payment request's id was in neither its receipt nor the history
- [request-id-paid-twice](bugs/request-id-paid-twice.md): TypeScript: `sendPayment` under a paid request's id paid again
- [resign-fails-with-full-archive-volume](bugs/resign-fails-with-full-archive-volume.md): `operator resign` failed if the archive's volume was full
- [resignation-never-ends-in-smallest-network](bugs/resignation-never-ends-in-smallest-network.md): A resigned operator cannot leave the smallest network
- [resignation-waits-for-old-members](bugs/resignation-waits-for-old-members.md): A node lists its former ledgers while most of their members run 0.3.0
- [resignation-without-successor-stops-top-ups](bugs/resignation-without-successor-stops-top-ups.md): A resignation without a successor stops the top-ups
- [resignations-lose-history](bugs/resignations-lose-history.md): Resignations alone lose a ledger's history
- [resigned-operator-wins-lottery-and-forfeits](bugs/resigned-operator-wins-lottery-and-forfeits.md): An operator that resigned wins another ledger, and forfeits that stake when it stops
- [resigned-witnesses-block-freeze](bugs/resigned-witnesses-block-freeze.md): Operators that had resigned stayed witnesses, so a dead minority froze ledgers
- [resigning-node-reports-stalled](bugs/resigning-node-reports-stalled.md): A resigning node reports serving ledgers as stalled
- [restart-forgets-stall](bugs/restart-forgets-stall.md): After a rolling restart, payments were debited towards a stalled ledger
- [restart-with-wrong-clock](bugs/restart-with-wrong-clock.md): A member that restarts with a slow clock stalls its ledgers
- [restarts-beside-dead-member-leave-no-leader](bugs/restarts-beside-dead-member-leave-no-leader.md): With the chain and one member down, a restart of the other participants stops the ledger
- [restore-discards-intact-store](bugs/restore-discards-intact-store.md): A restore without `config.json` replaced an intact store
- [restore-moves-keys-and-config](bugs/restore-moves-keys-and-config.md): A restore moved the keys into a directory that it said to delete
- [restore-reinstalls-lost-operators](bugs/restore-reinstalls-lost-operators.md): A restore on a new host reinstalled `lost_operators`
- [restore-voids-payments](bugs/restore-voids-payments.md): A restore of the last holder voided completed payments
- [restore-with-chain-convicts-operator](bugs/restore-with-chain-convicts-operator.md): A restore of the chain and every node convicted an honest operator
- [restored-backup-selects-discarded-branch](bugs/restored-backup-selects-discarded-branch.md): One node's backup returned a restored chain to a discarded branch
- [restored-node-lacks-fencing-token](bugs/restored-node-lacks-fencing-token.md): Restored nodes let a chain on its former host fork
- [restored-node-ready-without-ledgers](bugs/restored-node-ready-without-ledgers.md): A restored node is ready before it runs any ledger
- [restored-node-reports-healthy](bugs/restored-node-reports-healthy.md): A restored node was ready, and called the last copy unneeded, while it loaded its states
- [restored-operator-chain-outage](bugs/restored-operator-chain-outage.md): A restored operator loses its ledger during a chain outage
- [result-file-keeps-paid-failure](bugs/result-file-keeps-paid-failure.md): An interrupted repeat left a paid row as failed in the result file
- [retried-row-in-flight-across-repair](bugs/retried-row-in-flight-across-repair.md): A batch that retries a refunded row can pay it beside its repeat
- [retried-row-refused-as-edited](bugs/retried-row-refused-as-edited.md): A row that was refunded and then paid counted as edited while its recipient's ledger was down
- [retrying-key-change-undoes-later-one](bugs/retrying-key-change-undoes-later-one.md): A key change that was still retrying undid a later one
- [retrying-revocation-undoes-later-addition](bugs/retrying-revocation-undoes-later-addition.md): A revocation that was still retrying undid a later addition
- [review-hides-similar-payment-of-unknown-row](bugs/review-hides-similar-payment-of-unknown-row.md): A review with only paid and `unknown` rows hid a payment by hand
- [revocation-blocks-later-creation](bugs/revocation-blocks-later-creation.md): The changelog omitted that a revocation uses up its grant's id
- [revoked-view-key-returns](bugs/revoked-view-key-returns.md): A delayed request undid a later key change
- [rollback-erases-last-copy](bugs/rollback-erases-last-copy.md): A node that returned after a declaration erased the last copy of a ledger
- [rollback-forks-past-replaced-store](bugs/rollback-forks-past-replaced-store.md): A rolled-back chain host forked although replaced stores held its blocks
- [rolling-restores-lose-history](bugs/rolling-restores-lose-history.md): Rolling restores of old backups lost a ledger's history
- [rolling-start-freezes-ledger](bugs/rolling-start-freezes-ledger.md): A rolling start during a chain outage can freeze a ledger
- [rotate-key-denies-gateway-recovery-key](bugs/rotate-key-denies-gateway-recovery-key.md): `rotate-key` denied that a gateway's recovery key was the wallet's
- [rotation-during-command-exits-1](bugs/rotation-during-command-exits-1.md): A credited deposit exited with 1 if the key was rotated during it
- [rotation-timeout-exits-1](bugs/rotation-timeout-exits-1.md): A rotation that timed out exited with 1
- [salvage-blocked-by-uncommitted-update](bugs/salvage-blocked-by-uncommitted-update.md): An uncommitted update blocked the salvage, and the runbook then voided payments
- [salvage-fails-for-later-seat](bugs/salvage-fails-for-later-seat.md): `operator salvage` exited with 1 for a ledger that the damaged store never held
- [scattered-damage-stalls-recovery](bugs/scattered-damage-stalls-recovery.md): One damaged update per store, each in another place, stalled a recovery
- [second-address-drops-credentials](bugs/second-address-drops-credentials.md): Java sent no credentials or cookies to a name's later address
- [second-address-loses-host-header](bugs/second-address-loses-host-header.md): With a dead first address, Java sends the IP address as `Host`
- [second-rename-hides-store](bugs/second-rename-hides-store.md): A second `mv` to `store-corrupt-1` hid the store
- [selection-reads-skipped-update](bugs/selection-reads-skipped-update.md): A member crashed while it selected a base
- [separate-key-moves-balance-then-fails](bugs/separate-key-moves-balance-then-fails.md): `separate-key` moved the balance and then failed
- [separate-key-revokes-ledger-view-key](bugs/separate-key-revokes-ledger-view-key.md): `operator separate-key` revoked the `--all-wallets` key
- [short-absences-add-up](bugs/short-absences-add-up.md): Two short absences depose an honest operator
- [silence-count-disconnects-old-nodes](bugs/silence-count-disconnects-old-nodes.md): A newcomer of 0.3.0 closes the connection on a silence count
- [simulated-crash-loop](bugs/simulated-crash-loop.md): The simulator restarted a crashing node without delay
- [skip-discards-live-blocks-of-legacy-nodes](bugs/skip-discards-live-blocks-of-legacy-nodes.md): The chain ignored a restored node of 0.3.0
- [skip-file-skips-clock-check](bugs/skip-file-skips-clock-check.md): A skip file also skipped the check of the chain's clock
- [skip-file-skips-moved-nodes](bugs/skip-file-skips-moved-nodes.md): A skip file skipped running nodes that had moved, and the chain forked
- [skip-file-skips-node-with-two-addresses](bugs/skip-file-skips-node-with-two-addresses.md): A skip file skipped running nodes whose host name has two addresses
- [skip-file-skips-running-nodes](bugs/skip-file-skips-running-nodes.md): The skip file made a restored chain ignore running nodes
- [skip-file-skips-unroutable-nodes](bugs/skip-file-skips-unroutable-nodes.md): The skip file made a restored chain ignore running nodes without a route
- [skipped-node-holds-last-blocks](bugs/skipped-node-holds-last-blocks.md): Skipping the only holder of a block forks the chain
- [skipped-nodes-lack-fencing-token](bugs/skipped-nodes-lack-fencing-token.md): A chain that returns to its former host beside skipped nodes forks
- [slow-client-starves-in-row-log](bugs/slow-client-starves-in-row-log.md): A slow client's batch times out while faster clients of its wallet pay other batches
- [slow-link-never-syncs](bugs/slow-link-never-syncs.md): A node behind a slow link never finished its sync
- [slow-member-pauses-sources](bugs/slow-member-pauses-sources.md): One slow member makes a busy ledger pause its sources for longer than it needs
- [slow-start-chain-host-name](bugs/slow-start-chain-host-name.md): A slow start forfeited the stake behind some host names
- [small-network-freezes-for-five-blocks](bugs/small-network-freezes-for-five-blocks.md): In a small network, two dead nodes and a paused one stop the ledgers for 5 blocks and more
- [snapshot-chunk-limit](bugs/snapshot-chunk-limit.md): No node could download a ledger with over 3.05 million wallets that have a recovery key
- [snapshot-rounds-prolong-outage](bugs/snapshot-rounds-prolong-outage.md): A newcomer refused a large ledger's honest snapshot for 2 blocks
- [snapshots-hide-diverged-channel](bugs/snapshots-hide-diverged-channel.md): A diverged channel stayed open if every replica of the destination came from a snapshot
- [splits-starve-expiry-proofs](bugs/splits-starve-expiry-proofs.md): Under a rate limit, splits delay every proof of an expiry
- [splits-starve-limited-destination](bugs/splits-starve-limited-destination.md): A flood of splits starves the transfers to a limited destination
- [stale-head-blocks-payments](bugs/stale-head-blocks-payments.md): One old header made the Java SDK sign expired requests
- [stale-nodes-deny-completed-payment](bugs/stale-nodes-deny-completed-payment.md): Nodes that lagged denied a completed payment
- [stale-unauthorized](bugs/stale-unauthorized.md): A lagging member repeated an outdated `unauthorized`
- [stalled-ledger-blocks-all-events](bugs/stalled-ledger-blocks-all-events.md): One stalled ledger withheld all polled events
- [stalled-ledger-hides-completed-payment](bugs/stalled-ledger-hides-completed-payment.md): A stalled ledger hid a completed payment from its payer
- [stalled-ledger-reported-healthy](bugs/stalled-ledger-reported-healthy.md): A stalled ledger is reported as healthy
- [starting-censor-keeps-lead](bugs/starting-censor-keeps-lead.md): A censor that claims to be starting keeps the lead
- [statement-includes-earlier-entries](bugs/statement-includes-earlier-entries.md): A TypeScript statement included entries before its period
- [status-complete-without-history](bugs/status-complete-without-history.md): The status shows a complete history on a node that holds nothing
- [status-ignores-before-restore](bugs/status-ignores-before-restore.md): `operator status` exited with 0 while `before-restore-*` held missing history
- [status-ignores-diverged-channel](bugs/status-ignores-diverged-channel.md): `operator status` exited with 0 beside a diverged channel
- [status-overlooks-last-copy](bugs/status-overlooks-last-copy.md): `operator status` allowed deleting a store that held the last copy
- [success-before-effect](bugs/success-before-effect.md): `liquidity add` reported success before the ledger had booked it
- [successor-import-is-rationed](bugs/successor-import-is-rationed.md): A successor's import stops after 32,768 rows that its predecessor imported
- [text-that-starts-with-short-option](bugs/text-that-starts-with-short-option.md): A memo that started with `-h` or `-V` was refused
- [tiny-chunks-freeze-ledgers](bugs/tiny-chunks-freeze-ledgers.md): Bodies of 1-byte chunks from one address froze a small node's ledgers
- [token-ignores-ledger-lag](bugs/token-ignores-ledger-lag.md): Nodes without the chain refuse the tokens of `wallet token`
- [token-needs-chain](bugs/token-needs-chain.md): `wallet token` failed while the chain was down
- [trimmed-fetch-loses-evidence](bugs/trimmed-fetch-loses-evidence.md): A member that caught up first lost the evidence of an equivocation
- [trimmed-proposal-convicts-nobody](bugs/trimmed-proposal-convicts-nobody.md): An equivocation convicts nobody once the committed proposal is trimmed
- [truncation-keeps-backfill-floor](bugs/truncation-keeps-backfill-floor.md): A rollback below a snapshot leaves a hole in the history
- [two-addresses-take-all-connections](bugs/two-addresses-take-all-connections.md): Two addresses could take all client connections, or all call slots of a ledger
- [two-unproven-logs](bugs/two-unproven-logs.md): A ledger stalls if most disks are lost while two uncommitted logs conflict
- [typescript-blocks-from-outside-route](bugs/typescript-blocks-from-outside-route.md): The TypeScript SDK asked operators outside a route for blocks
- [typescript-chain-query-not-retried](bugs/typescript-chain-query-not-retried.md): TypeScript calls failed after one failed query of the chain
- [typescript-closed-epoch-during-outage](bugs/typescript-closed-epoch-during-outage.md): After a handover, the TypeScript SDK needed the chain to verify older proofs
- [typescript-expired-read-grant](bugs/typescript-expired-read-grant.md): During a chain outage, an idle TypeScript client could not read
- [typescript-failed-key-file-write](bugs/typescript-failed-key-file-write.md): A failed write left key files that blocked a repeat in TypeScript
- [typescript-refund-waits-after-rotation](bugs/typescript-refund-waits-after-rotation.md): TypeScript waited out its timeout for a refund that its replaced key could not read
- [typescript-replayed-head](bugs/typescript-replayed-head.md): One node's old head set the TypeScript SDK's expiries
- [typescript-silent-chain-after-idle-hours](bugs/typescript-silent-chain-after-idle-hours.md): With a silent chain, a TypeScript client that had been idle for hours could not pay
- [typescript-silent-chain-blocks-payments](bugs/typescript-silent-chain-blocks-payments.md): With a silent chain, an idle TypeScript client did not follow a handover in time
- [typescript-suspended-clock](bugs/typescript-suspended-clock.md): After a suspend, the TypeScript SDK signed expired payments
- [typescript-unredacted-receipt](bugs/typescript-unredacted-receipt.md): A TypeScript receipt could show a balance
- [unannounced-fork-convicts-operator](bugs/unannounced-fork-convicts-operator.md): A fork of the chain that members have not seen convicts an honest operator
- [unconfirmed-rotation-prints-completed](bugs/unconfirmed-rotation-prints-completed.md): An unconfirmed rotation prints `completed` and exits with 4
- [undetected-rollback](bugs/undetected-rollback.md): An honest operator on an old disk is convicted if no answering peer knows what it proposed
- [unfinished-batch-under-another-id-not-refused](bugs/unfinished-batch-under-another-id-not-refused.md): A partly paid batch was not refused under another id
- [unreadable-store-forks-chain](bugs/unreadable-store-forks-chain.md): An unreadable store counted as empty, and the chain forked
- [unreadable-store-voids-payments](bugs/unreadable-store-voids-payments.md): An unreadable store counted as empty, and payments were voided
- [unserved-update-never-repaired](bugs/unserved-update-never-repaired.md): An update that a node failed to serve was not repaired
- [unsigned-request-fails-audit](bugs/unsigned-request-fails-audit.md): One wallet and a dishonest leader fail a ledger's audit for good
- [upgrade-forgets-resignation](bugs/upgrade-forgets-resignation.md): An operator that resigned under 0.3.0 wins a lottery after the upgrade
- [upgrade-ignores-parameter-edit](bugs/upgrade-ignores-parameter-edit.md): The first start after an upgrade ignored an edit back to earlier parameters
- [upgrade-steps-missing](bugs/upgrade-steps-missing.md): Intended changes had no upgrade step
- [vault-event-during-branch-wait](bugs/vault-event-during-branch-wait.md): A vault event during the wait for a longer discarded branch loses payments
- [view-key-additions-look-alike](bugs/view-key-additions-look-alike.md): `addLedgerViewKey` could complete for a key that reads only one wallet
- [voided-message-swallows-payments](bugs/voided-message-swallows-payments.md): After a freeze voided a processed message, new payments were debited and never credited
- [wait-exits-1-during-outage](bugs/wait-exits-1-during-outage.md): `wallet wait` exited with 1 if it started during an outage
- [wait-exits-1-for-paid-request](bugs/wait-exits-1-for-paid-request.md): `wallet wait` exited with 1 for a paid request
- [web-announced-fee-missing](bugs/web-announced-fee-missing.md): The page did not show an announced fee
- [web-batch-approval-covers-later-payments](bugs/web-batch-approval-covers-later-payments.md): A resumed web batch paid a row twice under an earlier approval
- [web-batch-dropped-after-key-change](bugs/web-batch-dropped-after-key-change.md): The web wallet deleted a stored batch when its key had been replaced
- [web-batch-name-case-pays-removed-row](bugs/web-batch-name-case-pays-removed-row.md): The web wallet paid a removed row after a batch's name was typed in another case
- [web-batch-name-missing](bugs/web-batch-name-missing.md): A statement lacked the name of a batch that the page paid
- [web-cancelled-download-deletes-recovery-key](bugs/web-cancelled-download-deletes-recovery-key.md): The web wallet lost keys that it had created
- [web-crash-loses-stored-records](bugs/web-crash-loses-stored-records.md): A browser crash lost a recovery key and a payment in flight
- [web-csv-thousands-separator](bugs/web-csv-thousands-separator.md): The web wallet paid 1 for a row of `1,250`
- [web-delayed-failure-is-never-shown](bugs/web-delayed-failure-is-never-shown.md): The web wallet removed a failed payment before showing it
- [web-double-click-pays](bugs/web-double-click-pays.md): A double click on "Review payment" paid at once
- [web-frozen-ledger-hides-wait](bugs/web-frozen-ledger-hides-wait.md): The explorer showed progress on a ledger that waited for an administrator
- [web-hold-messages](bugs/web-hold-messages.md): The page blamed the balance for a hold
- [web-key-change-notice](bugs/web-key-change-notice.md): The page did not say what a new key ends
- [web-open-tab-cannot-pay-after-clearing-data](bugs/web-open-tab-cannot-pay-after-clearing-data.md): A tab could not pay after the site's data was cleared
- [web-receipt-lookup-messages](bugs/web-receipt-lookup-messages.md): The receipt lookup named the wrong cause
- [web-refund-record-overwritten](bugs/web-refund-record-overwritten.md): Refunds from two tabs overwrote each other's stored record
- [web-replaced-operator-not-shown-down](bugs/web-replaced-operator-not-shown-down.md): A dead operator looked healthy after its takeover
- [web-search-misses-request-id](bugs/web-search-misses-request-id.md): The search did not find the id of a payment request
- [web-second-tab-pays-cancelled-batch](bugs/web-second-tab-pays-cancelled-batch.md): A second tab paid a batch after "Do not continue"
- [web-second-tab-retries-failed-row](bugs/web-second-tab-retries-failed-row.md): A second tab paid a batch row that the first showed as not paid
- [web-stale-grants-and-requests](bugs/web-stale-grants-and-requests.md): The page showed ended grants and paid requests as open
- [web-statement-formula-injection](bugs/web-statement-formula-injection.md): A payer's memo became a formula in the web wallet's statement
- [web-statement-ignores-typed-dates](bugs/web-statement-ignores-typed-dates.md): A download ignored the dates that the page showed
- [web-stopped-batch-hides-paid-rows](bugs/web-stopped-batch-hides-paid-rows.md): A stopped batch hid its paid rows
- [web-stored-batch-pays-again](bugs/web-stored-batch-pays-again.md): Unlocking the web wallet paid a stored batch that had been paid by hand
- [web-tabs-exhaust-connections](bugs/web-tabs-exhaust-connections.md): With several unlocked tabs, the web wallet's calls waited for a connection
- [web-tabs-retry-equal-rows](bugs/web-tabs-retry-equal-rows.md): With identical rows, a concurrent run paid a row that another reported as failed
- [web-two-recoveries-lose-key](bugs/web-two-recoveries-lose-key.md): Recoveries in two tabs lost the key of the later one
- [web-two-recoveries-lose-signing-key](bugs/web-two-recoveries-lose-signing-key.md): After recoveries in two tabs, the page kept the revoked key and deleted the working one
- [web-uuid-batch-refuses-own-retry](bugs/web-uuid-batch-refuses-own-retry.md): The web wallet refused to continue a batch whose name is a UUID
- [webhook-204-with-length-repeats](bugs/webhook-204-with-length-repeats.md): A 204 with a length acknowledged no webhook
- [webhook-2xx-waits-for-body](bugs/webhook-2xx-waits-for-body.md): A webhook's 2xx waited for its body
- [webhook-name-with-dead-first-address](bugs/webhook-name-with-dead-first-address.md): Webhooks went only to a name's first address
- [webhook-status-000-stops-gateway](bugs/webhook-status-000-stops-gateway.md): A webhook response with status 000 stopped the gateway
- [wiped-node-ends-chain-wait](bugs/wiped-node-ends-chain-wait.md): A wiped node ended the wait of a rolled-back chain
- [withdrawal-backlog-drops-urgent-transactions](bugs/withdrawal-backlog-drops-urgent-transactions.md): A backlog of withdrawals kept a node's freezes off the chain
- [withdrawal-hides-slot-fee](bugs/withdrawal-hides-slot-fee.md): A payout hid its slot fee
- [withdrawal-repeat-after-rotation](bugs/withdrawal-repeat-after-rotation.md): The repeat of a paid withdrawal was a conflict after a key rotation
- [withdrawal-to-other-account-says-completed](bugs/withdrawal-to-other-account-says-completed.md): A withdrawal to a named account completed although another one was paid
- [withheld-report-after-disk-loss](bugs/withheld-report-after-disk-loss.md): A member that withholds its report after another's disk loss keeps a ledger frozen
