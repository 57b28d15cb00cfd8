# What the bug fixes after 0.3.0 cost

## Speed

`3faaf69` and `c210b60c` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. The figures are in the order of the runs. The few later fixes were not timed.

```sh
benchmarks/ramp workloads/efficiency.json 5000:4 15000:10 20000:16 70000:4 70000:8 >ramp.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json
benchmarks/commands.sh
```

| case | `3faaf69` | with the fixes |
| --- | --- | --- |
| p50 at 20,000/s | 63; 68; 65 ms | 60; 61; 62 ms |
| p99 at 20,000/s | 135; 138; 126 ms | 123; 126; 118 ms |
| p99 of the first 4 s, at 5,000/s | 1.3; 1.7; 2.3 s | 4.3; 3.0; 1.7 s |
| Saturated rate, last phase | 42,538; 42,860; 45,019/s | 46,300; 44,315; 43,537/s |
| `wallet pay`, median | 354; 329; 317 ms | 328; 317; 336 ms |
| A batch of 20,000 rows | 3.9 to 4.3 s | 5.9 to 7.2 s |
| Its repeat | 2.9 to 4.1 s | 3.7 to 4.7 s |
| 10 rows after 60,000 entries | 1.1 to 1.3 s | 1.8 to 2.6 s |

Steady latency and capacity show no cost in this comparison, nor in one of `0edd5d6c`. One of `1f3a69d7` had a median that was about 10 ms higher and a capacity that was 7% lower; the cause was not traced.
The first seconds after a start were slower in five of the six pairs with `1f3a69d7` and `c210b60c`. Each batch of writes takes a second sync, so on a disk with slow syncs a commit waits for twice as many.
Batches take about 1.6 times as long, for the reads and commits that detect a concurrent payment of a row. [Many concurrent batches](bugs/j1-concurrent-batch-row.md) of one wallet take 3 to 18 times as long.

## Availability

| The network now waits | Until | Fix |
| --- | --- | --- |
| A frozen ledger without a majority of running, intact members | Every participant, newcomer and just-departed member answers, or is listed in `lost_operators` | [J7](bugs/j7-restored-members-late-operator.md), [newcomers](bugs/newcomer-copy-is-rolled-back.md) |
| The chain, after a reboot, a restore or the upgrade | Every participant answers, or the skip file exists | [J10](bugs/j10-chain-rollback.md) |
| The same chain, even if every participant has answered | 5 s have passed without a recovered block | [Newcomers' blocks](bugs/chain-refuses-newcomers-blocks.md) |
| A chain whose skip file is older than its start | 5 s have passed since the start or the last recovered block | [Moved nodes](bugs/skip-file-skips-moved-nodes.md) |
| A starting chain whose clock is over 5 minutes off that of half of the answering nodes | The clocks agree, or the skip file is touched | [J38](bugs/j38-chain-clock.md) |
| An upgraded, rebooted or restored chain beside a node of 0.3.0 | That node is upgraded or skipped | [Old nodes](bugs/old-node-hides-replaced-blocks.md) |
| A chain that has recovered the earlier of two branches from replaced stores | One branch's stores are removed | [Both branches](bugs/replaced-stores-hold-both-branches.md) |
| A rebooted or restored chain beside an unreadable replaced store | That store is repaired or moved away, or its node is skipped | [Unreadable stores](bugs/unreadable-store-forks-chain.md) |
| A restarted chain, if it has since begun to start on another host | Every participant answers, or the skip file exists | [Former hosts](bugs/chain-returns-to-former-host.md) |
| A restarted chain beside nodes that have lost their fencing tokens | Half of the participants answer without them, or all answer, or the skip file exists | [Lost tokens](bugs/restored-node-lacks-fencing-token.md) |
| A ledger that committed above the kept tip of a repaired fork | The chain is as high as the discarded branch | [Longer branches](bugs/longer-discarded-branch-forfeits-stake.md) |
| A ledger whose updates may be committed and depend on a discarded branch | The administrators move the replaced stores away, which [loses those payments](bugs/discarded-branch-loses-payments.md) | [Discarded branches](bugs/fork-runbook-creates-money.md) |
| A frozen ledger that needs a participant's unreadable replaced store | That store is repaired or moved away, and the node restarts | [Unreadable stores](bugs/unreadable-store-voids-payments.md) |
| A recovery beside a replaced store whose conversion to format 3 did not finish | Its conversion is resumed as the live store, or it is moved away; [no recovery can read it](bugs/half-converted-store-stalls-recovery.md) | [Conversions](bugs/interrupted-conversion-hides-updates.md) |
| A frozen ledger beside a newcomer's or former participant's unreadable replaced store | That store has been absent for 3 to 4 minutes, or the node restarts after its repair or removal | [Deleted stores](bugs/deleted-store-stalls-ledger.md) |
| A new operator | The chain's administrator admits it | [J9](bugs/j9-open-registration.md) |
| Requests, while no participant holds the whole history | One does; new plain payments for a day at most | [J5](bugs/j5-repeated-id.md), [gaps](bugs/history-gap-refuses-all-payments.md) |
| A read with a wrong key | The ledger commits | [Lagging members](bugs/lagging-members-deny-valid-key.md) |
| An operator that resigns | Its successors hold the history | [Resignations](bugs/resignations-lose-history.md) |
| New payments, while most members lack the history | A majority has copied it | [J5](bugs/payments-wait-for-backfilling-majority.md) |
| A ledger whose other participants restart beside a dead member | That member returns, or about 35 s pass | [Rollbacks](bugs/undetected-rollback.md) |
| A freeze that redraws most seats | Most newcomers prove their presence: at least 1 block | [Redraws](bugs/redraw-seats-dead-majority.md) |
| Payments between two ledgers, after a freeze of either that outlasted its first block, and after each later start of the node | A majority of the other ledger's members has compared the channel: a round trip or a tick | [Diverged channels](bugs/debit-before-divergence-notice.md) |
| Payments between two ledgers whose channel has diverged; they are refused | The source repeats the voided messages exactly. That was usually never, and its [repair](bugs/lost-debit-stalls-ledger.md) now does it | [Closed channels](bugs/voided-message-swallows-payments.md) |
| The backup of a stopped node or chain that starts meanwhile; it fails | It is repeated | [Backups](bugs/backup-locks-out-restart.md) |
| `liquidity release --id` without `--ledger` | The operator's former ledgers commit | [Handovers](bugs/liquidity-repeat-after-handover.md) |
| A rotation to an existing key | The wallet's whole history is read | [Rotations back](bugs/gap-blocks-rotation-to-existing-key.md) |
| A batch that shares a row with an unfinished one; it is refused | That one ends, or 30 blocks pass | [J1](bugs/j1-concurrent-batch-row.md) |
| A batch, while one of its wallet with over 65,536 distinct unpaid rows is unfinished; it is refused | That one ends, or 30 blocks pass | [Large batches](bugs/large-batch-stops-running-batch.md) |
| A slow client's batch; it times out | Faster batches of its wallet pause | [Row log](bugs/slow-client-starves-in-row-log.md) |
| A batch of over 224 distinct rows, during a flood of rejections | The flood ends | [J1](bugs/j1-concurrent-batch-row.md) |
