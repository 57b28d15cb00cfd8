# Chain deadlines

The rule "no deadline ends while a timely transaction is queued" and the rules for stake left these holes. Each was found by reasoning while writing the chain.

| Hole | Options | Choice |
| --- | --- | --- |
| A deadline depends on the mempool, which a replay after a restart lacks | Persist the mempool; infer the decision from the block's outcomes; record it | The block lists `deferredLedgers`. The tests replay every block on a restored snapshot |
| A chain crash drops a timely report, and the next block closes the window before nodes resubmit | Sync each submission; defer | The first block after a restart enforces no deadline. It costs one block per restart and no sync |
| A fraud verdict on a handover freezes the new epoch with no reports, so its 12 blocks could pass before any arrives | Time from the freeze; time from the majority | From the majority. A frozen epoch accepts reports one at a time |
| A withdrawal is paid on a certificate that a later base voids | Pay only after the epoch ends; count its certificate | Every certificate that moves value bounds the base. Certificates of a registered epoch move nothing, because it can be cancelled |
| An operator equivocates, goes silent, redeems at once, and the evidence finds no stake | Return at once; after 30 blocks; after the longest window | 12 blocks after the close, so an honest operator waits two minutes at most |
| Evidence lands after a blameless window closed | Ignore it; rank again; change the verdict only | The verdict becomes fraud and the stake is seized. The ranking stays, so no turn moves, and the convicted operator's claim is refused |
| A convicted successor recovers its stake when its rotation is cancelled | Return it directly; release it through escrow | Through escrow, where a conviction forfeits it |
| Fees cannot build up the stake of a stake-free claimant, because they accrue in a ledger wallet | A new order; use withdrawals | Awards and withdrawals to the operator's account fill its stake first |
| Dead operators hold no seats, so a redraw from the less loaded half picks them again | Remember past draws; ignore load | A redraw is uniform over all eligible operators |

One hole remains: evidence that arrives after the stake was returned convicts, but forfeits nothing.

**Checking base selection.** `BaseSelectionPropertyTest` runs the Java rule on 40,000 random executions per quorum size. Three weakened variants were tried against it: a base that ignores voted heads failed for 3 of 3 quorum sizes, closing on any majority for 3 of 3, and a majority in place of `agreement_threshold` for 2 of 3 (with 3 members the two are equal).
