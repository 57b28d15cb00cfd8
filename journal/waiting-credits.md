# Credits that wait for headroom or for the clock

## Problem

A credit that found no headroom was refunded at once, although settlement would have made room within two blocks.
Credits could also be stamped before their debits, and a delivery that filled an update stopped all others.

## Headroom

Parking a credit in the state was rejected: a refund implies that every earlier credit was accepted, so decisions must
stay in order. Instead a delivery may carry its trailing messages as hashes, and the leader stops before the credit. That
blocks the channel behind it, so a credit above the whole liquidity is still refunded at once.

The first version timed the wait from the delivery's arrival, 25 ticks. It broke the three-block deadline in 3 of 1,200
seeds, such as 280, because the wait did not count from the debit. The credit now names its debit's chain height, and the
ticks remain only for a chain that is down. Those three seeds pass.

In `HeadroomScenariosTest`, twice the liquidity arrives at once, at seven phases of a block, and nothing is refunded.

## Time

Stamping a credit with the later of the two ledgers' times would make a history non-monotonic. The update's time is
raised instead. The first version raised it by at most half of the allowed skew, so a source leader that ran the whole
skew ahead could delay its own credits by 15 s. A delivery now justifies a larger lead.

That version also broke most simulator runs, for a dull reason: the simulated wall clock was derived from the monotonic
one, whose origin is random per node. Only the unit tests and two cluster tests had been run before it was merged.

## Size

A delivery was valid if it fitted an empty update, and refunds counted towards the limit that defers debits. Both limits
had been tested only from the honest side, with an empty update and a peer that acknowledges. A delivery must now fit
after 4,096 requests, and only credits count.

An operator can still keep its own channel to one destination full, and so defer its customers' payments there. Members
pause such an escalation's timer and do not reset it, but it advances only while the channel has room.
