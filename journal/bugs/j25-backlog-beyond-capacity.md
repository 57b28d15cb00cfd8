# A load above the capacity keeps transfers waiting for over 3 blocks

**Status:** fixed for transfers that wait undebited. It covers J24 and J25. [Four cases](#still-late) still miss the deadline.

## How it shows

The project's performance runs found it. Under `workloads/overload/` a backlog waited for minutes, and 263,928 transfers of `hot-destination.json` took over 3 blocks, up to 61 s.

## Cause

A node refuses the excess, but no refusal is final, and a signature stayed valid for 30 blocks. The SDK's own queue was bounded only by the caller's timeout.

This entry used to call that a limit, because a final rejection costs as much as the transfer. A design review found the gap: an expiry is final too, and takes no space in an update.

## Fix

One rule, in [the manual](../../docs/client-calls.md#the-deadline): a payment's signature expires early, and is renewed unless an overload has delayed it.

- **Renewal is the default.** Giving up needs refusals for capacity. So a stale chain height, a freeze, a repair, a backfill or a censor costs one signature, and no payment.
- **Several signatures of one id are safe without a lookup.** None exceeds the expiry that the call would have signed before, for which the id was checked, so the ledger remembers one that applies until all have expired.
- **A node tells a stall from an overload** in the `detail` of its refusal. A new code would break released clients, and polling both ledgers' heads would not show a repair.
- **Most of an overload fails unsigned,** in the Java SDK's window, and costs the nodes nothing.
- **A stored request is never sent.** It has the latest expiry, and its own signature, because a shared one would disclose it. So a restarted command or gateway still pays, and `status` proves an expiry no earlier than before.
- **The node's queue needs no bound in time.** The leader drops an expired request when it takes it, and the members prove the absence without the leader.

## What cannot be had

- **`expired` for every chosen id.** That status promises that no repeat pays, which takes a `Cancel`, which costs its ledger as much as a transfer. A source that is offered more ids than it can commit cannot record them all.
  Giving cancellations priority makes it worse: each displaces a transfer, which then needs one too, until nothing is paid. So a `Cancel` gets a quarter of a block, which suffices when the destination is the bottleneck. Otherwise the call fails with `OVERLOADED`, which is final for that attempt and leaves the id usable.

## Batches and prepared requests

A prepared request's bytes are fixed and may be held by others, so only its own expiry or a `Cancel` ends it. An early expiry would fail it during a freeze, with no key to sign again. `signRequest` and `expiryBlocks` choose a shorter one.

A batch is a job that asks for every row, and already signs an expired part again. It has one part in flight, which a node admits in its client's turn, and submits the other rows only later. Failing a part would only make the caller run the batch again.

## Failed attempts

- **Waiting unsigned until a quarter block before the signature would expire,** 1.25 to 2.25 blocks. A block's payments then failed at once. With a stack trace each, that stopped the SDK's timers for over 5 s, which looked like an outage and extended the rest: 9,526 late of 1.8 million.
  With one shared exception and jitter, 6,655 were still late beside a killed leader. Too little time remained for the credit, and the deep queue kept the collector busy for over half of the overload.
- **Noticing an expiry only from a node's answer.** Payments that were signed as the overload began waited in a collapsed window, unsent, for up to 52 s: 1,009 late. A timer now compares the chain height.

## Measurements

`workloads/overload/`, one run per row. On 32 cores the generator had `TARNWELL_JAVA_OPTS="-Xmx40g -Xms32g -Xmn20g"`; with its default heap it fell 20 to 30 s behind its schedule.
The longest time includes that lag, and the check of P2 does not. Recovery is the time from the overload's end to a p99 within 1 s.

| workload | cores; offered/s | violations of P2 | longest time to a final status | recovery |
| --- | --- | --- | --- | --- |
| `hot-destination` | 12; 31,500 | 0 | 30.9 s, with a lag of 5 s | 15 s |
| `killed-leader` | 12; 31,500 | 0 | 26.1 s | 15 s |
| `wiped-member`, before the last change, with a larger heap | 12; 31,500 | 0 | 24.8 s | 12 s |
| `hot-destination` | 32, with much steal; 90,000 | 0 | 23.5 s | 21 s |
| `wiped-member` | 32; 90,000 | 0 | 19.2 s | 15 s |
| `killed-leader` | 32, with steal; 90,000 | **207,477** | **97 s** | Over 40 s |

A tester's script with a slow member at 95% of the capacity completed all 135,590 payments, each within 4.2 s.

## Still late

- [`killed-leader.json` at full size](credit-calls-fall-behind.md).
- [A change of the leader to a slow machine](rate-ends-with-its-leader.md).
- [The backlog of an outage](backlog-of-outage-ends-late.md).
- [The reads before a refund or the payment of a request](slot-reads-miss-deadline.md).

## Costs

- `efficiency` on 16 cores, in the one pair without steal: 79,317 against 81,181 transfers/s, and 41.5 against 38.6 µs per transfer in the generator. Other changes lie between the two commits, and the pairs with steal differ by more, in both directions.
- A queue of over a block fails payments that a longer wait would have completed.
- A leader that falsely claims overload delays a lone payment by about a block more, because the members time its second signature anew. That is from the timers, and was not measured.
- A stored request costs a second signature.

## Test

`PaymentDeadlineTest`, `LedgerWindowsTest`, `ChannelRateTest` and `sdk-typescript/test/deadline.test.ts`. `TransferDeadlineTest.backlogShrinksInEveryBlockAndIsCreditedOnce` covers debits that bypass the SDKs.
