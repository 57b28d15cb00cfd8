# A permanent gap refuses payment requests, named batches and key recovery

**Status:** open

## How it shows

An independent tester of the fixes damaged the same old updates on all 4 nodes, replaced their disks one at a time, and advanced every clock by 3 days.
A plain payment completed. Paying a request, a batch with `--id`, a payment with a version 4 id, `view-key add` and `recover` all ended as `unknown`, also for a
wallet that was created after the gap. Repeating them never helps. So a stolen signing key can still pay, and its owner cannot revoke it; she can only move her money to a new wallet first.
No id is applied twice. It takes the loss of an update on every participant.

## Cause

The [fix for a permanent gap](history-gap-refuses-all-payments.md) admits only version 7 ids, which state their creation time. These operations derive version 8 ids from
their content, so that a repeat from any device has the same id. Such an id says nothing about its first use. The members also sign no absence while they have a gap, and clients need one before they send a derived id.

The TypeScript SDK also needs that absence for a withdrawal under a caller's id, even a fresh one of version 7, and for a payment with `onSigned`. On real processes both stayed `unknown`, while a payment with such an id, a withdrawal without one and `wallet withdraw --id` completed.
It recognizes a repeat by a nonce otherwise, and a repair repeats a withdrawal without its nonce.

## Why it is not fixed

The lost updates were the only record of which ids they used. Two histories that differ only in whether they hold an id leave a node with nothing but different hashes,
so it must refuse the id in both or risk applying it twice. These narrower rules were examined, and none was built:

| option | verdict |
| --- | --- |
| Admit every id of a wallet whose first entry is above the gap | Unsafe. A wallet that is not open can have outcomes: `UNKNOWN_WALLET`, and the `EXPIRED` of a `Cancel`. They leave no entry. A final rejection could become a payment, and a batch row or request that a later attempt has paid could be paid again under its first id. |
| Admit the payment of a request that expires over 90 days after the gap | For the default expiry of 30 days it helps only after 60. The call for an absence carries ids without terms, so the API and all clients would change. |
| Admit recovery ids | A repeated recovery could reinstall a signing key that has since been replaced. |
| Ask the other participants | Members already accept [the votes of a majority](j5-repeated-id.md#the-votes-of-members-that-backfill) in place of their own lookup. Here none can cast the first one. |
| Derive ids that state a time | Changes the id of every batch and recovery that a released client may repeat. |

## Test

`ForgottenIdTest.permanentGapAdmitsAnUnusedDerivedId` is marked as expected to fail.

**Independent review.** Not accepted as a limit. It holds for the present ids. Ids that state a time were rejected only for compatibility.
