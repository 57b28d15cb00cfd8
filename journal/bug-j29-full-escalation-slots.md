# A censor can keep the escalation slots full

**Status:** open

## How it shows

The list of what is [not promised](../docs/promises.md) named it. A member watches 64 escalations per ledger. A dishonest operator escalates 64 reads of its own wallet at each member, serves them, and replaces each one
when it is answered. The members refuse the censored request as `OVERLOADED`, so none times the leader for it. The request expires unpaid, which the SDKs prove. Without the reads it completes within 3 blocks.

Any client can do the same, without a wallet: a read with a wrong key takes a slot for the [linearizable read before its denial](bug-lagging-members-deny-valid-key.md). On real processes, about 200 such reads a second
made a member refuse 28 of 40 valid escalated reads, against none without them. Reads with the caller's own key also made it refuse 28, so an exemption for denials would close nothing.

## Why it is not fixed

The limit must exist: a member that watched more calls than an honest leader must accept would depose that leader under load. No option below separates the censor's calls from the customer's. None was built.

| Option | Why it fails |
| --- | --- |
| Separate slots for reads and requests | The operator uses transfers between its own wallets, whose fees it earns. |
| One slot per wallet, or the oldest first | The operator opens any number of wallets, and a refused call leaves no state that could hold its age. |
| Draw the slots at random | The customer's chance is its share of all calls, which the censor sets. |
| Share the slots by client address | It helps against one address only, and addresses do not reach the replica. |

## Test

`ThrottlingScenariosTest.requestIsDecidedWhileACensorFillsTheEscalationSlots` is marked as expected to fail.
