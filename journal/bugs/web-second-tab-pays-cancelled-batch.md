# A second tab paid a batch after "Do not continue"

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** In Chromium, a batch stopped unsent while the nodes were unreachable. The user unlocked a second tab, which resumed it, and clicked "Do not continue" in the first. Once the nodes returned, the second tab paid the row.

**Cause.** The button only removed the stored batch, which a running tab does not read again.

**Fix.** The button also announces the batch's id on a `BroadcastChannel`, and every tab aborts and removes its unfinished run. The removal of the record cannot be that signal, because a finished run removes it too.

**Test.** "Do not continue also stops the run of another tab" in `web/test/wallet-batches.ts`, which failed before the fix.

**Cost.** None. A row that any tab had sent before the click can still apply, and shows in the history.
