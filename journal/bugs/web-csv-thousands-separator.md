# The web wallet paid 1 for a row of `1,250`

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** The page accepted the files of [the command line's bug](csv-thousands-separator.md).

**Cause.** It had the same exemption for a numeric column.

**Fix.** The same as there.

**Tests.** `web/test/batch-file.test.ts` runs `test-vectors/batch-files.json`.

**Cost.** The same as there.
