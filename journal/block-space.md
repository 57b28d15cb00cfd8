# Block space

**Problem.** 400 ledgers share 50 slots per block. Every member resubmits on every block, transactions have no fee, and reports and claims must never wait behind anything else.

**One entry per effect.** De-duplicating by hash fails, because members submit different certificates and different subsets of reports. The mempool key is the effect (for example the ledger of an anchor), and entries merge or replace each other. One function validates a transaction and returns its effect; submission, block creation and replay all call it, so a block cannot hold a failed transaction. A bounded cache of verified signatures makes the repeated validation cheap.

**Aging.** Adding age to a score lets old spam outrank new anchors without bound. Reserving slots bounds the cost: a fifth of the non-urgent slots go to entries that have waited 3 blocks, round-robin by class. Measured with 400 debtors that all resubmit on each of 200 blocks, with debts per block from 1 to 200:

| | longest interval between two anchors of a ledger | time to create a block |
| --- | --- | --- |
| Priority only | 90 blocks | 3.0 ms |
| With reserved slots | 16 blocks | 3.2 ms |

The lower bound is 8 blocks. These are single runs on a shared AMD EPYC machine with a hash-based test signature scheme; the intervals are deterministic. With that scheme, creating an 8-ledger chain and its first block took 26 to 35 µs, and the 400-ledger snapshot had 354 kB.

**Withdrawals and orders count as aged at once.** At first they too waited 3 blocks. That cost nothing on 8 ledgers, where no block is full, but 400 ledgers at 1,000 transfers/s fill every block with anchors from about the tenth block of traffic. `wallet deposit` and `wallet withdraw` then took 39.8 to 41.4 s in three runs each, against a default timeout of 60 s. With only the chain process replaced, on the same network and under the same load, they took 5.0 to 10.2 s. Spam gains nothing lasting, since it was aged after 3 blocks anyway. Ranking both classes above anchors was not tried: orders are free, so they could take every slot.

**Creditors first, debtors' payments first.** A creditor short of headroom should get the first slot, but its draw needs the debtors' payments. Ordering debtors first would starve it. Draws are therefore paid at the end of the block, and an anchor that can only draw is skipped until the pool holds more than the draws already admitted. Otherwise creditors could fill every block while the pool stays empty. Draws have since become a class of their own, without aging: [reserves-and-netting.md](reserves-and-netting.md#who-gets-the-pool).

**Evidence or claim first.** Evidence must precede a blameless claim, or the cheater keeps its ledger. Always putting it first would make each equivocation cost two transactions. A claim whose verdict is already fraud goes first and convicts, and the evidence takes no slot.

**Bounds.** A single bound with eviction needs a comparison across classes. A bound of 2,048 per class needs no eviction, and spam can fill only its own class.

## A price, and no class without slots

A review starved three kinds of transaction at no cost. Each attack is now a test in `BlockSpaceTest` or `VaultScenariosTest`.

| Attack | Before | Change | After |
| --- | --- | --- | --- |
| 4,096 withdrawals under 32 withheld certificates, each replaced into the urgent class | Every `Redeem` refused, and an honest stake forfeited | A withdrawal is never urgent; its certificate joins the ledger's one `AddCertificate` entry. The bound also holds on replacement and revalidation | The redemption lands in the next block |
| One operator in 16 renews every ledger that it can | No draw in 200 blocks | Repeats rank last and pay; draws share the reserved slots; renewals take at most a third of a block | A draw in each of 30 blocks |
| Withdrawals of 1 | Another wallet's unpaid after 35 blocks | Nodes and the mempool order a ledger's withdrawals by amount times age. By amount alone, larger ones starved a small one ([review](protocol-review.md#review-of-format-3)) | Paid within 2 blocks |

The first two changes against renewals were not enough. Every signer's first renewal is free, so the fourth block was still all handovers. Exponential backoff per signer was rejected: a node that loses its disk twice would wait longest when it is needed.

**Rounding the reserved slots.** A fifth, rounded up, is half of 2 free slots and all of 1. In the simulator, with 2 slots per block, a flood of orders and two terminated operators, both successors took 19.5 to 22.5 blocks in 12 seeds. Now the height decides the rounding, so the share is exactly a fifth over 5 blocks: 15.5 to 17.5 blocks in the same seeds. The first turn rotates once per 5 blocks, because a rotation per block would always give the rounded-up slot to the same one of 5 classes.

**Who pays.**

| Option | Judgment |
| --- | --- |
| A fee on every transaction | "Withdraw 1,000, deposit 600 and 400" fails, and an operator with an empty account cannot prove its presence |
| A fee while blocks are full | Anchors fill every block of 400 ledgers, so it is the first option there |
| A free quota per account | Accounts are free |
| A withdrawal fee in the ledger | Changes every wallet's arithmetic, and the ledger's fee of 1 prices nothing |
| A shared allowance that only orders, or one ledger's payouts, use up | Chosen |

The price is fixed for a whole block. With a token bucket the flood would take each free token as it appears, and only others would pay. A payout pays a share of its amount, so withdrawals of 1 cannot make a small honest one lose the whole fee, while outranking an amount costs half of it per block of 50 slots. At the default stake, filling every block with orders burns 0.43 stakes a day. These figures are arithmetic.

Anchors, top-ups and the urgent classes stay free. Each has a bounded number of entries per ledger or operator, and those paid to register.

On a local cluster of 6 with 2 s blocks, 26,500 orders from one account in 100 s kept the mempool full and burned 2,348,000. Another account's deposit command took 2.7 s meanwhile, and the audit passed. That is one run on a loaded machine.

The same run suggests why the chain grew from 155 to 277 MiB in a soak with order floods. Its live heap reached 19 MB with 26,512 cached signatures, and its RSS rose from 136 to 170 MiB. The cache stops at 65,536, and `TenuredHeapLimiter` allows twice the live heap plus 64 MiB, which fits the growth. The soak was not repeated. Applied orders, payouts and epochs still accumulate without bound.
