# Under a rate limit, a paid split is reported late

**Status:** open

## How it shows

The fix of [splits-starve-expiry-proofs](splits-starve-expiry-proofs.md) left it. Under that load, 820 of 3,000 splits completed after 14 to 24 s, with 4 s blocks. Payments that failed beside them took up to 13.5 s. No money is lost.

## Cause

From the code, not traced on real processes: after a split has completed, `SplitSender.followRow` fetches each row's outcome with a `GetOutcome`. Those calls share the address's quota with the submissions that exceed it, and have no precedence.

## Fixes considered

The rows' results could come from the proof of the request, or the lookups could precede new submissions. Neither was built.

## Test

`PaymentDeadlineTest.paidSplitEndsInTimeWhileLookupsAreRefused` is expected to fail.
