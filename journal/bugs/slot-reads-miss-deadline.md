# The reads before a refund or the payment of a request have no deadline

**Status:** open.

## How it shows

The work on [j25](j25-backlog-beyond-capacity.md) left it. While a ledger refuses reads as `OVERLOADED`, `payRequest` is still open after 3 blocks. It has signed nothing.

## Cause

A refund and the payment of a request first read the outcomes of their earlier attempts, with only the call's timeout. The deadline starts afterwards, when the first unused id is signed.

## Fixes considered

The deadline could start with the call and bound those reads, as it bounds the lookup of a chosen id. It must not end a payment that waits through an outage, and an earlier attempt may have paid, so the failure must not claim that nothing was paid. That was not built.

## Test

`PaymentDeadlineTest.overloadedMembersEndAPaymentWhoseAttemptsTheyCannotLookUp` is expected to fail.
