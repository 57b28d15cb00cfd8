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
- A refund takes the next id of its payment, which is what keeps refunds within the payment. Its key is in the memo. A failed attempt was first tried again, until the review below.

A final failure has status 402. With 200, a generated client would return a rejected payment as a success.

## Webhooks

Events of a ledger are sent one at a time, so the cursor is one number. A queue with retries per event would let later events pass a refused one, but needs a store and loses the order.
The cursor is written every 200 ms and not per event: delivery is at least once anyway, and a write takes two syncs.

An event's id is its entry's leaf hash. The wallet and sequence would name a different entry after a declared base, and the receiver would drop it as a repeat.

## Checks

A client that OpenAPI Generator 7.25 wrote for TypeScript drove a gateway, and the npm package `standardwebhooks` verified its 12,208 webhooks. With the network, the gateway and that client on three
busy cores, two runs opened 153 and 236 wallets a second, and made 534 and 888 payments a second with 200 in flight. A backlog of webhooks drained at 2,700 and 3,800 a second. Nothing was tuned.

## Independent review

Four wrong answers, each first reproduced by a test in `GatewayIT`:

| answer | fix |
| --- | --- |
| A refund ended with 402, was made under a new key, and a late repeat of the first key paid it again | A rejection or a refunded debit keeps its memo, so `refundOnce` returns it. A cancellation has none, so the call goes on to the next id and never reports an expiry. |
| A paid key gave 422 once the fee exceeded the limit. Both SDKs and the command line had the same order of checks, for batches too | The limit applies only to an id without an outcome. |
| A paid key gave 422 after the wallet's recovery | The gateway can no longer read the outcome. It answers 409 with the id to look for. |
| A stranger's wallet added the public view key, and its credits arrived as signed `wallet.credit` webhooks. The operator knows that key, and every history shows it | The gateway adds the key under an id that derives from the master key and the address, and passes only the entries of wallets with an outcome under that id. That costs one lookup per wallet after a restart. A table of addresses would be state that a backup lacks. |

Nothing was found with two copies that race on one key or on a limit (wallets, holds, captures, refunds, splits), a repeat after a hold's end or a restart, an encrypted master key, or a receiver that
fails, redirects, drops the connection or never answers. The same key on another wallet, payment or hold is another request, as documented.
