# A censor can keep the escalation slots full

**Status:** open

## How it shows

The list of what is [not promised](../docs/promises.md) named it. A member watches 64 escalations per ledger. A dishonest operator escalates 64 reads of its own wallet at each member, serves them, and replaces each one
when it is answered. The members refuse the censored request as `OVERLOADED`, so none times the leader for it. The request expires unpaid, which the SDKs prove. Without the reads it completes within 3 blocks.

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
