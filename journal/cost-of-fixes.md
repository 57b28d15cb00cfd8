# What the bug fixes after 0.3.0 cost

## Speed

`3faaf69` and `0edd5d6c` ran alternately, three times each, on an otherwise idle 32-core AMD EPYC machine. The figures are in the order of the runs. Later fixes were not timed.

```sh
benchmarks/ramp workloads/efficiency.json 5000:4 15000:10 20000:16 70000:4 70000:8 >ramp.json
taskset -c 0-15 bin/tarnwell-lab run ramp.json --max-in-flight 40000 --report report.json
benchmarks/commands.sh
```

| case | `3faaf69` | with the fixes |
| --- | --- | --- |
| p50 at 20,000/s | 72; 51; 56 ms | 44; 72; 43 ms |
| p99 at 20,000/s | 178; 102; 108 ms | 82; 130; 99 ms |
| Saturated rate, last phase | 41,414; 56,703; 47,712/s | 46,414; 41,542; 55,722/s |
| `wallet pay`, median | 338; 341; 346 ms | 313; 369; 335 ms |
| A batch of 20,000 rows | 4.0 to 4.3 s | 6.0 to 7.6 s |
| Its repeat | 3.0 to 3.5 s | 3.7 to 4.5 s |
| 10 rows after 60,000 entries | 1.1 to 1.3 s | 1.8 to 2.2 s |

The servers' second sync per batch and their index lookup per request are within the noise on this disk. On a disk with slow syncs, a commit waits for twice as many.
Batches take about 1.7 times as long, for the reads and commits that detect a concurrent payment of a row.

## Availability

| The network now waits | Until | Fix |
| --- | --- | --- |
| A frozen ledger without a majority of running, intact members | Every participant, newcomer and just-departed member answers, or is listed in `lost_operators` | [J7](bug-j7-restored-members-late-operator.md), [newcomers](bug-newcomer-copy-is-rolled-back.md) |
| The chain, after a reboot, a restore or the upgrade | Every participant answers, or the skip file exists | [J10](bug-j10-chain-rollback.md) |
| A new operator | The chain's administrator admits it | [J9](bug-j9-open-registration.md) |
| Requests, while no participant holds the whole history | One does; new plain payments for a day at most | [J5](bug-j5-repeated-id.md), [gaps](bug-history-gap-refuses-all-payments.md) |
| A read with a wrong key | The ledger commits | [Lagging members](bug-lagging-members-deny-valid-key.md) |
| An operator that resigns | Its successors hold the history | [Resignations](bug-resignations-lose-history.md) |
