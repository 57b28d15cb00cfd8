# A flood of paid requests gets other payers refunded

**Status:** open

## How it shows

The design of [payment requests](../payment-requests.md) named it. A ledger remembers each paid request until it expires, for up to 90 days. Anyone can invent requests and pay them, at no cost on a ledger without fees or on their own.
Once half of the capacity is used, each source ledger gets 4,096 requests. Further ones fail with `ledger_full`, as do all from the flood's own source. No money is lost, and plain transfers are unaffected.

## Why it is not fixed

Forgetting a request early would let it be paid twice. A share per wallet fails because wallets are cheap. A storage fee that is burned would work, but changes the execution rules, the format and every wallet's arithmetic, and was not built.

## Test

`PaymentRequestTest.floodOfPaidRequestsRefusesNoOtherPayer` of the `ledger` module is marked as expected to fail.
