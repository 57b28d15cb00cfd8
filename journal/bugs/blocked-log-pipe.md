# A log that nobody read stopped the process

**Status:** fixed

**Found by** a review of the code.

**How it showed.** With a full pipe as standard error, a node of 0.3.0 was not ready after 20 s.

**Cause.** The core thread wrote each line itself, as did the halt.

**Fix.** A thread writes the lines from a queue of 4,096, and counts those that did not fit. An exit waits up to 2 s for it.

**Test.** `ServerProcessTest.logThatNobodyReadsBlocksNeitherTheProcessNorItsHalt` failed before the fix. The same node now becomes ready.

**Cost.** SIGKILL can lose the lines that are still queued.
