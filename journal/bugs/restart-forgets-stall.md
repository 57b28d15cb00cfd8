# After a rolling restart, payments were debited towards a stalled ledger

**Status:** fixed.

**How it showed.** Three of a ledger's five members were dead. Sources deferred debits to it, until the surviving nodes had restarted one by one.

**Cause.** A source watches a ledger after a hint from one of its participants, or after a lost connection to its leader. Only a ready replica sent hints, and a restarted one becomes ready only beside a majority.

**Fix.** A replica that has not been ready for a block sends the hint too. A hint only starts a watch, so one from a replica that merely syncs defers nothing.

**Tried and removed.** A new process sent one request to every leader, so that a ledger without any running participant would show as a lost connection. The test of that case passed without it, and on real nodes the first dial of each peer already reports that loss.

**Test.** `StalledDestinationTest`.
