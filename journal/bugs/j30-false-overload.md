# A false pause or refusal throttles a ledger without limit

**Status:** open

## How it shows

The protocol's [limits](../../docs/protocol.md#limits) named it. A dishonest leader answers `OVERLOADED` to its wallets, or keeps asking a source to pause. Only escalated requests then pass, and one debit a second per source.
In the script, 600 transfers complete within 3 blocks without the pause. With it, a third is still open. The leader serves every escalation, so it keeps the lead.
An SDK ends the payments that it cannot escalate at [their deadline](j25-backlog-beyond-capacity.md), unpaid.

## Why it is not fixed

A pause and a refusal need no proof, because none exists: members cannot observe their leader's queue, and a leader can also be as slow as it claims. [Earlier work](../liveness-seeds.md) let a pause admit
a debit a second and every escalation. A higher floor is also the load that 400 sources may put on an honest destination. Replacing every leader that refuses calls would move the lead
among equal machines in each real overload, which [made overload worse](../lead-policy.md) when it was measured.

A [rate](../flow-control.md) has since replaced the pause. It has the same floor, and a rate of 0 acts as a pause.

## Test

`ThrottlingScenariosTest.burstOfTransfersIsDecidedDespiteFalsePauses` is marked as expected to fail. False refusals leave the same path, escalation, and have no script of their own.

**Independent review.** Not accepted as a limit. No proof exists, but replacing such a leader is possible, at a cost.
