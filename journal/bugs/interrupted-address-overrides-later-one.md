# An interrupted `operator address` overrides a later one

**Status:** fixed.

**How it showed.** An independent tester of the operator tools interrupted the command after a mistyped URL, and ran it again with the published one. That succeeded, and the next block published the mistyped URL.

**Cause.** The command sent no order if the registry already showed its arguments, although an earlier order was queued.

**Fix.** An address given as an option is always sent, also when `join` registers. The chain applies an account's queued orders in the order of submission.

**Test.** `OperatorRepeatIT.addressOverridesTheQueuedOrderOfAnInterruptedCommand`.

**Cost.** An unchanged address takes a block, and a slot fee during congestion.
