# Suspected bugs that did not repeat, or were not tried

A suspicion that repeated has a file of its own, `bug-NAME.md`.

## Run, and did not repeat

| suspicion | what was tried |
| --- | --- |
| A large genesis keeps index seed 0 | A genesis has no results, so 100,000 wallets store no index run: `ArchiveTest.largeGenesisStoresNoIndexRun`. In-process only. |
| A lookup visits every credit that shares an id | With 20,000 credits under one id on a real cluster, it took 4.5 ms at p50, against 2.2 to 5.0 ms for a unique id. It is linear, but each credit costs a wallet and a fee. |
| A repeated id with other `terms`, or as an `Enroll`, gets 200 | It does, and the amount moves once. The API promises 409 only for another recipient, amount or memo, and now says so. |
| A kill during the import of the genesis | 8 times on `3faaf69` and 7 with the fixes, with a small genesis. The balances were whole. |
| A restore forgets a resignation | Backups from before and during one. Nobody was convicted, and the stake returned. |
| A successor's `import` pays twice | It does not. Its dry run counts the predecessor's rows. |
| A chain restored from over 8,640 blocks behind signs | It refuses, also with the skip file. |
| The alerts do not load or fire in a real Prometheus | All load, and none fires on a healthy cluster. Five were triggered and fired; ten were not triggered. |
| Credits miss the 3 blocks without a stall | See [late-credit-reports.md](late-credit-reports.md). |
| A recovering member ignores a peer's higher lock | No loss in `tools/check_recovery.py`. |
| A freeze that blames nobody after a rotation (J39) | 24 simulator seeds. |

## Only read

| suspicion | argument |
| --- | --- |
| A snapshot keeps a former leader's fork | `skipTo` truncates to the certified height first, and void certified updates are rolled back before a download. |
| A second snapshot during a backfill loses history | It fetches again: `LedgerLogTest.findsEveryResultAfterTwoSnapshotsAndABackfill`. |
| A lagging member forwards a repeated id to a backfilling leader | It forwards only expiries within 60 blocks of its own head, and the leader's state remembers 63. |
| TLS certificates cannot be reissued (J45) | The authority lasts 10 years, and a host's certificate may be replaced by a public one. No promise covers it, nor Safari. |

## Not tried

- A member that is paused just after its start may take a late block's time, and refuse updates until the next block.
- With the skip file present at its start, the chain may skip running nodes that miss its 2 s timeout.
- An edit of the genesis file just before a restored chain recovers a change of parameters is ignored with a warning, a revocation too.
- A backfilling operator under heavy load may never yield the lead.
- Without spare candidates, the overview listed a lottery's winner among its own ledger's members.
- A second tab of the web wallet may retry a failed row that the first still shows as unpaid.
- `pay --dry-run --id` accepts an id that was used with other content.
- A running revocation of a view key may override a later, completed addition.
- By the code, a deposit that is in flight from one account applies again if its repeat names an earlier key's account. Both credit the owner's wallet.
- Reads with a wrong key take members' escalation slots.
- In recorded runs, 15 deposits from operators' accounts stayed `unknown`, perhaps because of [J21](bug-j21-payments-lock-operator-funds.md).
- During a rolling upgrade, a relayed redemption makes peers of 0.3.0 reset the connection, and a backfilling leader of 0.3.0 may propose an id that new members refuse.
- The rejections that a batch stores may fail when a ledger's quota is exhausted.
