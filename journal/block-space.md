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
