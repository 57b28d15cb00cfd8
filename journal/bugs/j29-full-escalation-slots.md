# A censor can keep the escalation slots full

**Status:** open

## How it shows

The list of what is [not promised](../../docs/promises.md) named it. A member watches 64 escalations per ledger. A dishonest operator escalates 64 reads of its own wallet at each member, serves them, and replaces each one
when it is answered. The members refuse the censored request as `OVERLOADED`, so none times the leader for it. The request expires unpaid, which the SDKs prove. Without the reads it completes within 3 blocks.

Any client could do the same, without a wallet: a read with a wrong key takes a slot for the [linearizable read before its denial](lagging-members-deny-valid-key.md). On real processes, about 200 such reads a second
made a member refuse 28 of 40 valid escalated reads, against none without them. Reads with the caller's own key also made it refuse 28, so an exemption for denials would close nothing.

## What is fixed

A few addresses can no longer do this. The client's address now reaches the replica, which [shares the slots](j40-forged-submissions.md#fix) as it shares a leader's queue. No slot is reserved, so a gateway that is alone still gets all 64,
and a member forwards no more than before.

On real processes, one address kept 6 batches of 300 escalated reads outstanding at a member, half of them with a wrong key. Release 3faaf69 refused all 40 reads and all 40 requests of another address. With the fix it served all of them, within 1.8 s.

## Why the rest is not fixed

The limit must exist: a member that watched more calls than an honest leader must accept would depose that leader under load. A censor with 64 addresses can also fill the queue for the slots. No option below separates its calls from the customer's, and only the last was built.

| Option | Why it fails |
| --- | --- |
| Separate slots for reads and requests | The operator uses transfers between its own wallets, whose fees it earns. |
| One slot per wallet, or the oldest first | The operator opens any number of wallets, and a refused call leaves no state that could hold its age. |
| Draw the slots at random | The customer's chance is its share of all calls, which the censor sets. |
| Share the slots by client address | It helps against a few addresses only. A censor that serves all 64 calls at once, just before their timeout, can also outlast the wait of 0.4 blocks, and the customer must retry. |

## Test

`ThrottlingScenariosTest.requestIsDecidedWhileACensorFillsTheEscalationSlots` is marked as expected to fail. `requestIsDecidedWhileAFewAddressesFillTheEscalationSlots` covers 1, 2 and 8 addresses.
