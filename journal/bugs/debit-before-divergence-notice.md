# A debit on a diverged channel was lost if the source had no notice yet

**Status:** fixed. The debits in flight complete after [the channel's repair](lost-debit-stalls-ledger.md).

**Found by** the developer of [the first fix](voided-message-swallows-payments.md) that closed such a channel, in the simulator. An independent tester showed it with a restarted node.

**How it showed.** A freeze voided a message that its destination had processed. The source resumed, or restarted, and committed a debit before the destination's notices arrived. That payment was neither credited nor refunded.

**Cause.** Only the destination knew of the voided message, and a channel counted as intact until it said otherwise.

**Fix.** The default is reversed. After a freeze of either ledger that outlasted its first block, a replica defers debits until a majority of the other ledger's members has [compared the channel's heads](../../docs/protocol-channels.md#diverged-channels).

- Both directions are compared, because a refund needs the reverse one, and because a destination that loses acknowledged messages leaves a gap.
- The freezes come from the chain's epoch records and the heads from the ledgers' states, so a restart or a snapshot loses nothing, and no stored format changed.
- A member no longer forwards a deferred escalation. One from before the freeze would otherwise bypass the rule.
- The notices and the passing of void certificates are deleted. With them went `offerVoidCertificate`, which had no test and, by its code, accepted the signatures of retired epochs.

**Cost.** After such a freeze, debits to and from the ledger wait for a round trip, or a tick if the first request is early. A restarted node or a newcomer asks again on each channel of which either end ever froze: two small requests per member. A leader that cannot reach a majority of the other ledger's members defers until it can. Nothing waits in a network without such a freeze. The cost at 400 ledgers was not measured.

**Not covered.**

- A member of 0.3.0 counts as a match [until its upgrade](legacy-match-outlasts-upgrade.md), so that an upgrade refuses no payment. If such members and dishonest ones are a majority, the channel stays open, as in that release.
- A leader or member of the source that is dishonest or runs 0.3.0 can have the debit committed. A validity rule would have needed a new ledger format.
- A debit that is committed before its ledger has read the freeze's block is in flight when the message is lost. That is part of [the loss itself](lost-debit-stalls-ledger.md).

**Test.** `DivergedChannelTest`: `debitBeforeTheFirstNoticeIsCreditedOrRefunded`, `restartedNodesDebitNothingWithoutAnswers` and `escalationFromBeforeTheFreezeIsNotDebited`.
On real processes, with the source's members restarted and the destination paused, a payment of 100 took the payer from 10,000 to 9,899 and credited nothing. With the fix no balance changes.

**Second fix.** Only a declared base can void a message now. That alone left the case open after a declaration. So the leader also refuses a forwarded debit on an unconfirmed channel, and members
sign no update that holds one. This is no validity rule: it convicts nobody, and a certified update is executed. A member that cannot reach the other ledger's majority after a restart holds
such updates until it can, which is why the rule covers the timeouts of earlier formats only once the channel has diverged.
`forwardedDebitIsCreditedOrRefunded` and `membersSignNoDebitThatADishonestLeaderProposes` test it.
