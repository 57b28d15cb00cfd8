# Admitting calls by ledger

## Problem

A node had one queue of submissions and one of other calls for all of its ledgers. Reading the code against the overload runs showed four faults.

| fault | effect |
| --- | --- |
| Submissions paused while any signature checks were outstanding. | A member of a saturated ledger always has some, so its own ledger stopped too. |
| Escalated submissions and absence polls counted as queries, which only a count of 32,768 limited. | They arrive exactly when there is no room. One node answered 93,606 absence polls. |
| The pending calls were shared by address only. | One gateway's calls for a saturated ledger locked out its calls for every other. |
| The verifier pool ran slices in order of arrival. | On two cores, 8,192 checks of one ledger are half a second ahead of another's four. |

## Design

Each hosted ledger has four queues: submissions, escalations with absence polls, reads, and completions. They get equal time, round-robin.
The first three refuse new calls once their oldest has waited 500 ms, and refuse a call that has waited 1 s. Completions have no time
limit, because a refused call for a credit only comes back ([overload.md](overload.md)).

| option | verdict |
| --- | --- |
| Only the age of the oldest call, as before | At three times the capacity it admits 1.5 s of work before it notices, hence the second limit. |
| A queue per client and ledger | Thousands of wallets each find their queue empty, so nothing is refused, and their ledger takes thousands of shares. Submissions therefore shared one queue, [until one address filled it](bugs/j40-forged-submissions.md). Escalations and reads are timed per client, so that a flood cannot hide another wallet's escalation. |
| A queue for every ledger id that a call names | A client could multiply its share. Ledgers that the node does not host share one set. |
| Pausing a ledger by its own outstanding checks | The verifier does not know the ledger. Instead a ledger may always have 256 submissions in progress. |
| Refusing a batch before decoding it | Only when its client has no room for any call: a batch mixes ledgers and classes. |

Signature jobs advance round-robin, 16 checks at a time.

`CallSchedulerTest` offers three times the capacity on a virtual clock: goodput stays at the capacity, no started call waited over 1 s,
and another ledger or client waits under 3 ms. The change was not timed by itself on real processes.

## A small backlog is not refused

`flood.test.ts` failed once, on a machine at 2.5 times its capacity: beside a flood of pages, another address's read got `overloaded`.
A late vote releases thousands of pages, which are built before waiting calls start. In six further runs that read took at most 148 to 775 ms, with or without the latest change to pages.
The limits of 500 ms and 1 s counted that time against a client with one or two calls, although refusing those frees nothing. We infer that one of them refused the read; the failure did not repeat.
Now they apply only above 16 calls of the client, or 16 clients of the queue. `CallSchedulerTest` has both cases.

## File descriptors

With a limit of 1,024, 1,100 idle connections halted a process: the failed `accept` reached `java.util.logging`, which could not open the
time zone database. Each kind of connection now has a share of the limit, read at each accept. A listener pauses after a failed accept,
and library messages go to the JSON log.
