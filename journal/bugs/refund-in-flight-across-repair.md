# A refund that is in flight during a forced declaration can pay beside its repeat

**Status:** fixed.

**Found by** the developer of [the fix for repeated refunds](refund-repeats-after-repair.md), while writing its table of interruptions. It was shown only on the fake ledger.

**How it shows.** Slot 0 is rejected, and the retry is signed for slot 1. A declared base voids the rejection. Another process finds every slot unused, and pays in slot 0. The signature for slot 1 then applies too.
Likewise, a void rejection's own signature can apply beside a repeated debit. Either must reach the ledger before it expires, 30 blocks after it was made, so the whole declaration must fit into that time.

**Cause.** The ledger orders refunds only by their ids, and a signature does not name the outcomes that it relies on.

**What was tried.** No read shows a signature in flight. A client could wait 60 blocks after every new epoch, which would stop refunds for 10 minutes after each takeover. With the height of the declared base in the members' `Declaration` it could wait only after that, but a void rejection's own signature applies without any new request, so no client's rule closes the bug.
A ledger could refuse all signatures from before its declared base, but it cannot date one: it would have to refuse every request for 30 blocks. Naming the previous slot would not stop a void rejection's own signature.

**Fix.** A refund signs the epoch of its reads as a [precondition](../../docs/ledger.md#preconditions). A later epoch saves a cancellation under its id, and the client reads the slots again.
Any new epoch does so, since a ledger's state does not record its declared bases. Slots that were read before the client knew that epoch are read again, or a signature of the new epoch could rely on a void outcome.

The same mistake elsewhere: a batch's part that retries a rejected row. Such a run now names its epoch too. That was [too narrow](retried-row-in-flight-across-repair.md). A second attempt of a payment request is refunded by its recipient's ledger.

**Cost.** A refund in flight at a handover uses one more of its 256 slots. One that follows slots of an earlier epoch reads them twice. A batch run that retries a rejected row ends as `unknown` at a new epoch. Clients of 0.4.0 sign no precondition.

**Tests.** `PreconditionTest`, four cases of `RepairedRepeatTest`, and their counterparts in `interruptions.test.ts`.
