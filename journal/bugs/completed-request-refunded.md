# A declaration turned a completed payment from an intact ledger into a refund

**Status:** fixed in format 5.

**Found by** a design review, and a tester's script `completed-request-refunded`.

**How it showed.** A customer paid a request, and the merchant's ledger then resumed from backups. The payer's ledger delivered the unacknowledged credit again, and it was refunded as `LEDGER_FULL`.
An expiry during the freeze, a wallet that a void update had opened, and headroom that a repair or a new credit had taken did the same.

**Cause.** A repair repeated only the credits that a void message had acknowledged, which takes 6 to 12 blocks. The others were decided anew, on another state and at a later time.

**Fix.** One rule: a [pending credit](../../docs/ledger.md#pending-credits) counts as accepted. That contradicts no outcome, because a client reports `refunded` only with the payer's `REFUND` entry, and the repair repeats those refusals.
The cursor names the last pending credit, and the repair lasts until its delivery. So no other payer takes the request first, and no merchant reads it as expired in between.

**What failed.** At first a pending credit above the ledger's liquidity and advances was refunded, as one that no void update could have accepted. 13 of 1,000 seeds of `NetworkPropertyTest` refuted that:
within one update, acknowledgements raise the limit for credits. The wait was also only the leader's policy; it is now a validity rule.

**Rejected without a build.** Comparing each credit's chain height with the freeze needs no cursor field, but the ledger then cannot tell when the last such credit has arrived.
Letting a pending credit wait for all other repairs would block a live channel for a dead ledger.

**Cost.** A credit that was only in flight is accepted too: it opens an unknown recipient, or pays a request that expired after its debit. One that lacks headroom blocks its channel until liquidity is added, or the administrator waives the peer.
Neither happens if [members survived](d2-silent-peer-blocks-requests.md) the declaration.

**What remains.** If two payers on different ledgers have undecided payments of one request, no record says which one a void update accepted.

**Tests.** `RepeatedOutcomeTest`, `NetworkPropertyTest`, and `ChannelRepairTest.completedPaymentOfARequestIsCreditedAgain` in the simulator. The script exits with 0.
`paymentInFlightIsRefundedAfterALateRepair` and `paymentInFlightOnADivergedChannelIsRefunded` paid an unopened wallet, which the ledger cannot tell from one that a void update opened.
They keep their assertions, and now pay a request whose expiry is too far for any update.
