# Independent review of release 0.5.0's declarations, changed tests and limits

A reviewer that wrote none of it read the changes from `22cc4dc4` to `7f70ef3f`. Nothing was run, so each defect is a lead.
The changed tests of `cli`, `client`, `ledger`, `server` and the TypeScript SDK were not compared. Of the new checkers, only their stated exemptions were read.

## The selection of a declared base

No crash, no conviction of an honest node and no way to forge a base was found. Every changed rule of `settlement` and `ledger` (read through `d8f11d23`) is gated on format 5, or has no effect on older data.

| Defect | State at `7f70ef3f` |
| --- | --- |
| A dishonest holder's siblings used up an honest holder's 16 forks, which silently shortened the base | Fixed; `OfferTreeTest` |
| `--force` applied a default order that prefers a sole dishonest survivor's valid sibling | Fixed: a fork needs `--keep`. The changelog's "neither shorten" holds only with the right choice |
| `LossSearch.isKept` trusts unverified links, so a liar can list the kept hash below its own branch and win the tie | **Open** |
| The fence of `declare-base` was lost in a restart, and did not stop a leader | Fixed, without a test |
| A majority of fenced members need not share an honest member with a vote threshold (2 liars of 5) | **Open** |
| Any operator becomes an awaited holder on its bare claim, so one liar can make every recovery need `--force` | **Open**; costs only availability |

## Changed tests and checkers

| Test | Verdict |
| --- | --- |
| `SaturatedQuorumTest` | **Weaker.** Seed 1 began to freeze, and its assertion was dropped without a cause. 3 of 12 seeds freeze instead of 2, and the new bound was 4. It is now 3, and the cause was [traced afterwards](bugs/saturated-member-freezes-ledger.md#test) |
| `DeclarationTest`, the three replaced tests and the removed half | Follow the new rule, which the chain's side tests strictly. **Gap:** no test serves a signed invalid update from a dishonest survivor; only the model covers that |
| `DeclarationTest`, the threshold of `--force` | Stricter. Tests whose helper selects the floor no longer check the base |
| `DeclaredBaseTest`, the two replaced tests | Follow the new rule; `OfferedUpdatesTest` covers unproven heads |
| `ChainPropertyTest`, `BlockSpaceTest`, `WitnessesTest`, `ArchiveTest`, `CatchUpPolicyTest`, `DishonestRepairTest`, `SlowReplicaTest`, `RandomSeedsTest`, `Scenario` | As strict: signatures and added cases |
| `LostStateScenariosTest`, `RepairPenaltyTest`, `TakeoverScenariosTest`, `QuarantinedStoreRecoveryTest` | Same assertions, with the `--force` that the new rule requires |
| `NecessaryWaitTest`, `LedgerSalvageTest` | Stricter |
| `LostCommitFixture`, `UnseenCertificateTest` | Another way to lose the certificate; it still asserts the loss |
| `ChannelRepairTest`, `DivergedChannelTest` | Same assertions on another refused payment, since a pending credit now opens its recipient |
| `LoweredBaseTest`, `Runbook` | Follow documented costs: a second command, and up to 6 blocks for the selection |
| `WitnessScenariosTest` | Follows the new rule, and still checks the delay of a second renewal |
| `Durability`, `Solvency` | Looser only for ledgers that may lose commits; `Solvency` resumes in the new epoch |
| `SimulatedAdministrator` | Forces more often, as the rule requires. It gives up only dishonest nodes, and `Durability` still applies |
| `Atomicity` | Stricter, with one exemption for a listed open bug |
| `PaymentRequests` | **Looser**, by a documented rule: a payment in flight at a declaration without survivors counts from its debit |
| `GrantLimits` | Follows key successions, and now also fails for a replaced key |
| `RecordChecker` and its test; `promise-check` and `checker.test.ts` | Stricter: neither overload nor a missing report excuses anything. The rollback test now reboots the chain's host, with the same assertions |
| `check_freeze_rule.py` | A stronger property. It models at most 2 liars, also of 7, and neither limits on offers nor the order at a fork |
| `check_simulator_mutants.py` | Same mutants. A named test may now catch one, and the default is 300 seeds instead of 10,000; exit 0 no longer means that seeds catch it |
| `check_signing_mutants.py`, `check_known_issues.py` | As strict; stricter |
| `web/test` | As strict. Two expected texts follow changed messages; the stopped batch still pays nothing more |

## Limits

| Limit | Verdict |
| --- | --- |
| A freeze waits beside a silent minority and missing witnesses | Accepted: a silent member may hold the only honest lock |
| Two valid branches conflict | Accepted: both histories leave the same disks |
| A declaration voids only what no answering honest node holds | Accepted once the open defects above are fixed or listed. It also voids what `--without` gives up, and what follows an update that nobody holds |
| A lost split keeps only its processed rows; a void rejection is not restored | Accepted: no record survives |
| Payment requests and cancellations wait for the peers | Accepted: the brief allows refusals, and a waiver ends the wait |
| A second use of a lost id is not refused | **A trade-off, so an open bug**: deferring payments until the peers answer would prevent it. No fix exists only if no peer processed the payment |
| Two undecided payers of one request | Not a limit, since a receipt would decide; rightly listed as open |
| The chain forks after a rollback that no node has seen, or a snapshot of memory | Accepted: the brief's chain is one simulated process, and etcd prevents both |
| A ledger forgets a replaced key after 8,192 notices | **Not shown** to be unavoidable; it is the cost of a bounded table |
| Four open storage faults | Open bugs that lack the expected failure and the README line |
