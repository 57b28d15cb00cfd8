# Some batch names gave different batches in Java and TypeScript

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `payroll-` with U+16EA0, sent in TypeScript and repeated on the command line with `--allow-similar`, paid twice.

**Cause.** Each SDK normalizes and lowercases with its runtime's Unicode tables. A letter of Unicode 17 has no lowercase form in JDK 25. The lowercase form of a capital sigma depends on its neighbours' properties, which
Java's pattern read differently, and which change between versions.

**Fix.** The derivation stays, so no begun batch changes its id. Both SDKs refuse the names on which runtimes can disagree: one with a code point that the runtime has not assigned, and one with a capital sigma in a word that has
a character outside fixed Latin, Greek, Cyrillic and punctuation ranges. Unicode's stability policies cover the rest. The error gives the UUID that this client derives, under which a begun batch continues.
Shipping one Unicode table in both SDKs would have changed ids in one of them.

**Tests.** `refused_batch_ids` in `test-vectors/batches.json`; it failed before the fix. Once, 799,165 names put each assigned code point after a letter and in four positions beside a sigma. TypeScript accepted 171,081,
and the Java SDK of release 0.3.0 derived the same UUID for all but 33, each with a code point that JDK 25 has not assigned.

**Cost.** Such names are refused, an emoji that is newer than the runtime too. A batch that release 0.3.0 began under such a name must be finished in the same client.

**Java.** `BatchVectorsTest.refusesNamesThatRuntimesReadDifferently` runs the same vectors.
