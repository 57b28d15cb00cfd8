# A refund that is in flight during a forced declaration can pay beside its repeat

**Status:** open.

**Found by** the developer of [the fix for repeated refunds](refund-repeats-after-repair.md), while writing its table of interruptions. It was shown only on the fake ledger.

**How it shows.** Slot 0 is rejected, and the retry is signed for slot 1. A declared base voids the rejection. Another process finds every slot unused, and pays in slot 0. The signature for slot 1 then applies too.
Likewise, a void rejection's own signature can apply beside a repeated debit. Either must reach the ledger before it expires, 30 blocks after it was made, so the whole declaration must fit into that time.

**Cause.** The ledger orders refunds only by their ids, and a signature does not name the outcomes that it relies on.

**What was tried.** No read shows a signature in flight. A client could wait 60 blocks after every new epoch, which would stop refunds for 10 minutes after each takeover. With the height of the declared base in the members' `Declaration` it could wait only after that, but a void rejection's own signature applies without any new request, so no client's rule closes the bug.
A ledger could refuse all signatures from before its declared base, but it cannot date one: it would have to refuse every request for 30 blocks. A request that names its epoch or its predecessor would fix it, and needs a new field.

**Test.** `RepairedRepeatTest.signatureThatWasInFlightDuringTheDeclarationPaysNoSecondRefund` is marked as expected to fail.
