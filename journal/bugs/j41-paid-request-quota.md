# A flood of paid requests gets other payers refunded

**Status:** open

## How it shows

The design of [payment requests](../payment-requests.md) named it. A ledger remembers each paid request until it expires, for up to 90 days. Anyone can invent requests and pay them, at no cost on a ledger without fees or on their own.
Once half of the capacity is used, each source ledger gets 4,096 requests. Further ones fail with `ledger_full`, as do all from the flood's own source. No money is lost, and plain transfers are unaffected.

## Why it is not fixed

Forgetting a request early would let it be paid twice. A share per wallet fails because wallets are cheap. A storage fee that is burned would work, but changes the execution rules, the format and every wallet's arithmetic, and was not built.

## Argument that it is a limit

[Grants](grant-flood-fills-table.md) and feeds were fixed by rows that only their own wallet can use. A paid request has no such owner:

- The merchant signs nothing, by the released format of a request. So anyone can use up a merchant's rows, with payments of 1.
- The payer may be on any ledger, and the destination cannot bound the number of such wallets.

So on a ledger without fees, a flood and the same payments by honest customers are the same entries. With bounded state, the ledger must at some point refuse one, or forget one and let it be paid twice.
Reserving rows for large amounts fails, since a flood pays its own wallets. Reserving them for short lifetimes fails, since 23 payments a second refill half of the table daily.
What is left is a burned fee, which changes what released wallets are debited, or an unbounded set on disk, which every member would have to hold in full before it executes a delivery.

### Independent check

**It stays a bug.** The argument shows only that a bounded table must fill, and names two fixes. The set on disk is no new kind of cost: members already keep every id in the history's index,
and need it whole for an undated id. The second half of the test is avoidable even with a bound: a source with 4,096 rows is refused because of another source's flood, while half of the table is free.

## Policies that were calculated and not built

Both would free that second half, and both lose the 4,096 rows that each of 512 sources now keeps during any flood. A flood can come from any number of ledgers at the same price per row.

- Refuse only the source with the most rows, as the design review proposed: two flooding sources overtake each other in turn, and fill the whole table.
- Admit a source while it has fewer rows than are free: each flood halves the free rows, so 11 in a row leave fewer than 4,096.

## Test

`PaymentRequestTest.floodOfPaidRequestsRefusesNoOtherPayer` of the `ledger` module is marked as expected to fail.
