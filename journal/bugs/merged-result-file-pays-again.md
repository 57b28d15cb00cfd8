# A result file with two payers let each pay the rows of the other

**Status:** fixed.

**Found by** a developer, on real processes, from a lead of an earlier review or test.

**How it showed.** Two wallets paid different files under one batch id. The input files were merged, and so were the result files. A repeat with the first key exited with 0, paid the second wallet's row again and overwrote its results.

**Cause.** The check required only that the key's wallet was among the file's payers.

**Fix.** A file with several payers is refused for every key.

**Test.** `BatchResultsTest.mergedFileOfTwoPayersIsRefusedForEach`, which failed before.

**Cost.** None.
