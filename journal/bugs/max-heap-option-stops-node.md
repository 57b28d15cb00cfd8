# A node did not start with only `-Xmx` in `TARNWELL_JAVA_OPTS`

**Status:** fixed

**How it showed.** A tester's script `max-heap-option-stops-node` set `-Xmx448m`. The JVM refused the larger initial heap, and said so on standard output.

**Cause.** The launcher computed the node's heap sizes without that variable.

**Fix.** The JVM that computes them gets the user's options for the maximum heap, and derives the other sizes from its own maximum. `-XX:MaxRAMPercentage` now has an effect too.

**Test.** `LauncherIT.nodeStartsWithOnlyAMaximumHeapBelowItsInitialOne`.
