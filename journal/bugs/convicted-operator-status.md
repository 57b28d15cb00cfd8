# `operator status` exited with 0 for a convicted operator

**Status:** fixed

**Found by** a review of the code.

**How it showed.** In a lab network of 0.3.0, an operator equivocated. Once its stake was forfeited, the command showed `convicted true` and exited with 0.

**Cause.** Only a seized stake counted as a problem.

**Fix.** A conviction counts too.

**Test.** `StatusCommandTest`. The same lab run now gives 1, and the reason.

**Cost.** None.
