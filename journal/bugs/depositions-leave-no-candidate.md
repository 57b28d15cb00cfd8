# After many depositions, one dead node stalls every ledger

**Status:** fixed.

**Found by** a tester, who saw it once. A developer repeated it on real processes.

**How it showed.** Of 8 operators with quorums of 3 and `silence_blocks` at 10, five were stopped in turn until they lost their ledgers, and then started again. All 8 quorums then consisted of the other three nodes.
One of those was killed. Every ledger stalled, and froze repeatedly with the same dead member, until that node returned 40 blocks later. Seven nodes ran meanwhile.

**Cause.** The chain draws only operators with a stake. A deposed operator has none until its administrator runs `operator join` again, and a seat without a candidate stays with its holder.

**Fix.** A node without a stake that sees a quorum keep an absent or convicted member sends `ProvePresence`. The chain draws the seat among that block's offers, after all staked candidates.
The account backs the seat, as it does after a returned stake: one stake cannot be spent, and a conviction burns it. An offer needs the same admission as a first stake.

**Rejected.** The design review proposed to keep every operator eligible that has redeemed its stake. That would draw stopped nodes, and lock the account of an operator that has left, since a seat without a candidate stays with its holder.
It also misses an operator whose stake was forfeited. A quorum of 3 that commits with 2 votes is [unsafe](../commit-rule.md).

**Two faults of the first version,** found by a tester on real processes:

- `unreachable-standby-keeps-seat`: a standby that reached the chain but no peer stalled every ledger for good, because a redraw with too few candidates retained it. A redraw now vacates an account-backed seat, so the ledger's operator or another standby takes it. Test: `StandbyTest.redrawRetainsNoStandby`.
- `former-resigner-never-stands-by`: one resignation counted forever. A later stake now supersedes it. Test: `TransactionSubmitterTest.resignationOfAnInheritedLedgerDoesNotCountAfterADeposition`.

**What remains.** An operator whose account holds less than one stake has nothing to lose, and gets no seat.

**Tests.** `SeatScenariosTest.deadMemberIsReplacedAfterMostOperatorsWereDeposed`, `StandbyTest`, and `ChainAdmissionTest.registeredOutsiderChangesItsAddressesButOpensNoLedger`.
