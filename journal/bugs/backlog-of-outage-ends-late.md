# Payments that waited through an outage end late

**Status:** open.

## How it shows

The work on [j25](j25-backlog-beyond-capacity.md) left it. A ledger stalls for over half a block, and is overloaded when it resumes. A payment that waited through the stall is still open 3 blocks later.

## Cause

A payment that has waited through an outage is signed with the latest expiry, because it must complete. Only that expiry, 30 blocks later, or a `Cancel` can end it unpaid.
Unsigned payments get 2 blocks from the outage's end, and then the latest expiry too.

## Fixes considered

Restarting the deadline at the outage's end would bound the wait. But a freeze of 10 blocks at half of the capacity leaves 5 blocks of work, which the ledger refuses as it refuses an overload.
Some of those payments would then expire, although the load never exceeded the capacity. No rule that keeps both promises was found, and none was built.

## Test

`PaymentDeadlineTest.overloadAfterAnOutageEndsASignedPaymentInTime` is expected to fail.
