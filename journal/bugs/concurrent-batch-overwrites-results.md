# `pay-batch` overwrote the result file of a concurrent batch

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** Two batches started together with one `--results` path. Both paid and exited with 0, and the file held only the later one.

**Cause.** The command checked the path before its review, and first wrote the file at the first row's result.

**Fix.** A run that passes its review creates the file with `unknown` rows before it sends one, or checks the existing file again. The file appears through a hard link, which fails if the path exists.
On a file system without hard links it is moved, and the JDK's check of the path is not atomic with that move. In the tester's scenario, one batch is now refused before it pays.

**Tests.** `BusinessIT.concurrentBatchWithTheSameResultFileIsRefusedBeforeItPays` failed before the fix. `BatchResultsTest.reservationRefusesAnotherPayerAndKeepsAnExistingFile` covers the second check.

**Cost.** One more synced write in a batch's first run. A run that times out or conflicts at its claim leaves a file of `unknown` rows, so a batch with another id needs another path.
