# The gateway

## Problem

A backend outside Java and TypeScript had to implement signatures, routing and proofs. Users of Stripe expect JSON, an `Idempotency-Key` and webhooks.

## Keys

| option | verdict |
| --- | --- |
| A key file per wallet | Every new wallet outdates the backup, and a lost file loses money. |
| Derived keys, and a table from address to name | The API could name wallets by address, but the table would be state that a backup lacks. |
| **Keys derived from a master key and `LEDGER.NAME`** | Chosen. The directory is constant but for the cursors. Existing wallets cannot be imported. |

## Idempotency

A table of keys and responses, as Stripe has, would be a second source of truth: after its loss, or at a second gateway, a retry would pay again.
The key is therefore hashed into the request's id, and the ledger compares the content. So a key is scoped to a wallet, or to what a payer gave it, and not to the gateway.

Three SDK operations did not fit:

- `sendSplit` is a batch: a repeat with one more row pays that row. The gateway sends one `MultiTransfer` under the id instead, with row ids derived from it.
- A debit does not record whether its capture was final. After a final capture the gateway reads the hold, and reports a conflict if it is open. The opposite change goes unnoticed, and moves nothing.
- A refund takes the next id of its payment, which is what keeps refunds within the payment. Its key is in the memo, and a failed attempt is tried again. Giving up that limit for a replayed failure seemed the worse trade.

A final failure has status 402. With 200, a generated client would return a rejected payment as a success.

## Webhooks

Events of a ledger are sent one at a time, so the cursor is one number. A queue with retries per event would let later events pass a refused one, but needs a store and loses the order.
The cursor is written every 200 ms and not per event: delivery is at least once anyway, and a write takes two syncs.

An event's id is its entry's leaf hash. The wallet and sequence would name a different entry after a declared base, and the receiver would drop it as a repeat.

## Checks

A client that OpenAPI Generator 7.25 wrote for TypeScript drove a gateway, and the npm package `standardwebhooks` verified its 12,208 webhooks. With the network, the gateway and that client on three
busy cores, two runs opened 153 and 236 wallets a second, and made 534 and 888 payments a second with 200 in flight. A backlog of webhooks drained at 2,700 and 3,800 a second. Nothing was tuned.
