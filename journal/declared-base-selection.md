# Who selects a declared base

Until format 5 the chain selected a declared base from the surviving members' reports, and `declare-base` searched for certificates by other rules.
Neither could validate an update. So both voided payments that a running node held ([the operator](bugs/forced-declaration-voids-unproven-update.md), [a replaced store](bugs/declare-base-ignores-replaced-store.md)), and [one dishonest survivor](bugs/a2-unforced-declaration-with-liar.md) could shorten or forge the base.

Now one selection serves both commands and [a freeze without its witnesses](bugs/d1-freeze-waits-for-lost-witnesses.md): members collect every holder's offer, execute the offered updates, and a majority signs the last valid one. [The protocol](../docs/protocol-freeze.md#declared-bases) has the steps. The chain's own selection remains for the intact reports of all members, and for the replay of old blocks.

## Who validates

| Option | Result |
| --- | --- |
| The frozen epoch's running members, intact or not; the chain if no majority of them runs | The fallback keeps both bugs exactly when most members are gone for good. Without any member, it must either drop the operator's last update or trust it |
| The chain's process | It would need the ledger's state, which is private and can take gigabytes |
| Each holder vouches for its own log | A dishonest one forges the base |
| **The next quorum** | It runs, since the chain redraws dead seats, and its honest majority is assumed anyway. A pending epoch already makes its nodes fetch the ledger |

## How offers travel

The command could have collected them and put the candidates on the chain, which would give all members the same input. But an epoch can freeze long after a declaration, and a recovery can start without one. So members ask the holders themselves, and the command only publishes who need not be awaited, and an order for forks.
Members offer what they have executed, so their selections converge. A holder can offer 16 forks among its own updates, and 1,024 updates, which bounds the work that a dishonest one causes.

## Forks

Two valid branches without a proof [cannot be decided](bugs/two-unproven-logs.md). Taking the longest lets any participant void a commit with a longer sibling. Taking the one that a majority reports fails with two liars and a bypassed member of 5.
So members wait for an order that lists every valid branch. The command needs `--keep` even with `--force`, because a dishonest survivor can sign a sibling and report it. It lists the branches by intact reports, then holders, then length. Ranking by holders first failed three tests: restored members copy the operator's abandoned branch.

## A valid update is not always harmless

It may be an abandoned proposal, whose committed sibling is lost. Three consequences appeared:

- **Channels.** It reuses a sequence number that a peer has processed, and no repair could continue. Members therefore compare a branch with what the peers' majorities have processed. Dropping every update of an earlier view was rejected: a completed payment can be in one.
- **Void withdrawals.** The search for them began at the base's chain height. A returning operator extended its abandoned branch past a payout, which was then never debited; the simulator's `Solvency` caught it. The search now begins at the last proven update.
- **The same withdrawal on both branches** was debited and paid twice, in about 1 of 250 runbook seeds. That payout proves that the unproven copy never committed, so the base ends before it. Marking the copy as paid would keep more, but a second declaration would debit it again.

A dishonest participant can still sign an unproven update that spends a balance before a void withdrawal is debited again. The liquidity then covers it, as for any repeated debit that a payer no longer has.

## Races

A holder that returned between the search and the block of `declare-base` let payments complete that the declaration then voided. Members now vote for nothing during 3 blocks after each signature, and the chain refuses older ones. A freeze before the declaration would be stronger, but takes another transaction and a held window.
The fence is stored, and stops proposals too. With 5 or 7 members, a dishonest minority could sign and still vote, so the command [needs more signers](bugs/dishonest-minority-evades-base-fence.md).
Likewise a pending epoch commits nothing during a recovery, which cancels it.

A recovery always starts a new epoch, also at a handover: a listed handover may never have committed, and only a new epoch holds the channels.

## Cost

- A recovery needs a running majority of the next quorum, and waits for every holder that answered the command. One that offers an update and does not serve it costs a second command, with `--without`.
- A ledger whose base returns after 4 blocks or more resumes up to 3 blocks later.
- If a peer has processed messages beyond a branch, its members scan their logs back to them, as for a repair.
- Participants still submit the certificates of their replaced stores to an open window. That keeps the chain's floor high, so the command reports no fork that a certificate decides.

## Tests

`tools/check_freeze_rule.py` holds for the new rule, and has a counterexample for the old one and for five weakened variants. `OfferedUpdatesTest` runs it in the simulator, `DeclarationTest` and `DeclaredBaseTest` cover the chain, and `Format4MigrationTest` the replay.
