# `declare-lost --force` gives up a holder that fell silent after the preview

**Status:** open

A tester saw it on real processes: the run without `--force` named one silent holder, and the forced run also gave up an intact node that was restarting. The forced run names that node, but has applied by then.

**Cause.** Each run searches anew, and `--force` accepts whatever that search finds. Such a node's updates are kept only if it answers within half a block of the recovery's start.

**Not built, for lack of time.** Requiring each silent holder in the ids or in `--without`, as `declare-base` does, would fix it. It changes the runbook and every script that forces a declaration beside a dead operator.

**Test.** `OfferedUpdatesTest.forceGivesUpNoHolderThatThePreviewDidNotName` is marked as expected to fail.
