# A payment whose id lookup waits through a stall fails when the ledger resumes

**Status:** fixed

## How it showed

A tester paused a ledger's nodes for 25 s under 600 payments a second, with 10 s blocks. 548 of 7,200 Java payments ended `expired` within 2 s of the resumption, and some of the gateway and of the TypeScript SDK failed too.
Only ids that need a lookup were affected: UUIDs other than version 7, and plain gateway keys. No money was lost. [The deadline](j25-backlog-beyond-capacity.md) had introduced it, and no release has it.

## Cause

The resumed members get all queued polls at once, and refuse some as `OVERLOADED`. `PaymentDeadline.limitLookup` then failed every lookup older than `T`, whatever had delayed it.

## Fix

Lookups have a service history of their own, and the rules of submissions apply to it. A lookup that has waited through an outage has no deadline, and no other fails within `2 T` of one.
The history of submissions cannot serve: while the members refuse every lookup, nothing is submitted, which it would take for an outage.

An overload that follows an idle interval now ends a lookup after `2 T` instead of `T`. The TypeScript SDK repeats an open poll at least every `T/4`, or the gap between two refusals would count as an outage.

## Test

`PaymentDeadlineTest.lookupThatWaitsThroughAnOutageOutlastsTheRefusalsAtItsEnd`, and its counterpart in `deadline.test.ts`.
