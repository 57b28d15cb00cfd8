# After a refunded capture, held money could no longer be captured

**Found by** a tester's script, `refunded-capture-loses-fee-reserve`.

**How it showed.** A capture of a whole hold was refunded. The hold had its amount again, but one fee in place of four, so its second capture was rejected with `insufficient_funds`.

**Cause.** A capture of the whole remainder released the reserved fees, although it could still be refunded.

**Fix** (format 5). A capture releases only its own fee. The rest is released when the hold [ends](captured-hold-keeps-slot.md). Restoring the reserve at the refund was rejected: the payer can have spent it by then.

**Cost.** Up to three fees stay reserved until the acknowledgement, for up to 12 blocks. A final capture releases them at once.

**Test.** `GrantTest.refundedFullCaptureKeepsTheFeesOfFourCaptures`. `repairCountsALostCaptureAgainstItsHold` now expects the two unused fees to be reserved.
