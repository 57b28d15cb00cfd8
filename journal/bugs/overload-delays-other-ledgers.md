# An overloaded ledger delays the other ledgers of its machines

**Status:** open.

**Found by** a comparison of the documents. One said that overload delays no other ledger, and another measured a p99 that rose from 319 to 617 ms under `workloads/overload/one-ledger.json`.

**How it shows.** A node executes all of its ledgers on one thread. A member of the overloaded ledger executes that ledger's full updates, and its other ledgers' events wait behind each.
In the script, the longest wait of a local payment on an idle ledger rises from 20 to 176 ms.

**Why it stays.** [Earlier work](../simulated-cpu.md) makes a replica yield the thread after 20 ms, and gives each ledger its own [call queue](../call-admission.md), which bounds the delay. Removing it needs a
thread and a core for each seat. That is a redesign for speed, and was not tried.

**Test.** `ExemptedCasesTest.overloadOfOneLedgerDelaysNoOther` is marked as expected to fail. It allows 1.5 times the idle wait, the target of the performance page, and also requires each payment within a quarter of a block.
