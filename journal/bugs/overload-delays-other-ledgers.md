# An overloaded ledger delays the other ledgers of its machines

**Status:** open.

**Found by** a comparison of the documents. One said that overload delays no other ledger, and another measured a p99 that rose from 319 to 617 ms under `workloads/overload/one-ledger.json`.

**How it shows.** A node executes all of its ledgers on one thread. A member of the overloaded ledger executes that ledger's full updates, and its other ledgers' events wait behind each.
In the script, the longest wait of a local payment on an idle ledger rises from 20 to 176 ms.

On 8 one-core nodes, transfers between two other ledgers waited up to 1.1 s beside a flood of local payments, and 2.2 s beside a flood from three sources, against 0.15 s without one.
With 10 nodes on 2 cores they waited up to 11.3 s, in a network that kept freezing. Since [that is fixed](busy-cores-freeze-ledgers.md), they wait up to 6.9 s while the nodes compile, and then 4.4 s. Each is one run.

**Why it stays.** [Earlier work](../simulated-cpu.md) makes a replica yield the thread after 20 ms, and gives each ledger its own [call queue](../call-admission.md), which bounds the delay. Removing it needs a
thread and a core for each seat. That is a redesign for speed, and was not tried.

**Test.** `ExemptedCasesTest.overloadOfOneLedgerDelaysNoOther` is marked as expected to fail. It allows 1.5 times the idle wait, the target of the performance page, and also requires each payment within a quarter of a block.
