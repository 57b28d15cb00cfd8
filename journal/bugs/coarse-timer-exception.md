# A timer that threw dropped other timers

**Status:** fixed.

**Found by** a review of the code.

**How it showed.** Only in a unit test; no task of the SDK is known to throw.

**Cause.** `CoarseTimers` ran the tasks of one instant in a plain loop, so other calls would lose their deadlines.

**Fix.** It reports a task's exception to the thread's handler, and goes on.

**Test.** `CoarseTimersTest.taskThatThrowsDropsNoOtherTimer`. It failed before the fix.

**Cost.** None.
