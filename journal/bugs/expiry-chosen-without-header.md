# A request or token that is prepared while a lagging ledger is unreachable is refused

**Status:** a limit.

**Found by** the developers of the fixes for [payments](lagging-ledger-strands-payment.md) and [tokens](token-ignores-ledger-lag.md) on a lagging ledger.

**How it shows.** A ledger's nodes have been cut off from the chain for over 30 blocks. A new client prepares a request while they do not answer it either. Once they do, they refuse that request
with `expiry_too_far` until they reach the chain. A token of `wallet token` fares alike after 180 to 360 blocks, also if the ledger has only stalled.
Nothing is lost. `sendPayment` with the same id completes, and a new token works.

**Cause.** Without a header, the client knows only the chain's height.

**No immediate answer is right.** A silent ledger at the chain's height `H` accepts expiries from `H` to `H + 60`, and one that lags by 100 blocks those from `H - 100` to `H - 40`. The client sees the same of both.

**Failed attempt.** Java's `chooseExpiry` was made to wait for a header, as a payment does. With mock nodes that answered after 5 s, it chose a valid expiry. With silent ones, `preparePayment` took its whole timeout of 60 s,
and still returned the chain's expiry. That would stop a program from filling its outbox in any plain outage of a ledger, so it was not kept. No wait was built for tokens.

**Independent review.** The argument holds. Two silent ledgers accept disjoint ranges of expiries, so no immediate answer suits both.

**Test.** `LaggingLedgerTest.expiryWithoutAHeaderFollowsTheChainAndLeavesTheIdUsable` shows what is guaranteed.
