# On a slow link, the repeat of a batch of thousands of rows times out

**Status:** fixed in format 4. Each lookup now has its own timeout, and their number shrinks from 2,048 to 64 while answers take over a second. "a repeat pays an appended row while a slow link answers its lookups steadily" in `batches.test.ts` passes at 4 answers a second on a mock clock. It was not run on a limited link. The text below describes the earlier state.

**Found by** an independent tester of the clients.

**How it shows.** On a link of 4 Mbit/s down and 1 Mbit/s up, `pay-batch` paid 4,000 rows. Each repeat with an appended row then exited with 4 and paid nothing. TypeScript stopped making progress at 1,896 of 2,001 rows.
Nothing is paid twice. `--timeout 5m` got the command line through; the page has no such setting.

**Cause.** A repeat reads the outcome and credit of every paid row before it sends one. Up to 4,096 lookups in Java, or 2,048 in TypeScript, start at once with a timeout of 60 s, and one that times out discards the whole read.
Lookups that wait behind the client's own traffic are also [escalated and aborted](history-page-livelock.md), which multiplies the bytes.

**No fix was built.** A timeout that restarts with each answered lookup, or a window of lookups that shrinks, is the likeliest one. Java passes each lookup a fixed deadline, so neither is a small change, and there was no time to test one on a limited link.

**Test.** "a repeat pays an appended row while a slow link answers its lookups steadily" in `sdk-typescript/test/batches.test.ts` is marked as expected to fail. On a mock clock it answers 4 lookups a second, and passes at 40. It shows the shared timeout, not the duplicates.
