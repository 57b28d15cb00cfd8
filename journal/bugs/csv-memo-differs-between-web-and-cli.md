# The web wallet and the command line read different memos from one CSV file

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A memo cell ended in a line break. The command line paid the batch, and the page refused to continue it, because the paid row seemed edited.

**Cause.** The page trimmed cells with JavaScript's `trim`. The command line ignores Java's white space around a cell, and then removes horizontal white space from its content.

**Fix.** `batch-file.ts` follows the command line's rules. They stay, so no batch that it began changes.

**Tests.** `web/test/batch-file.test.ts`, "a memo loses the same padding"; it failed before the fix. Once, both parsers read 60,000 generated files with unusual white space. The first attempt differed in 380, because Java's `$` also matches
before a final line break. Now the 39,656 that both accept give equal rows. The page accepts 2,215 more, with unusual white space after a closing quotation mark or around an amount, which the command line refuses with their line.
The tester then found a memo that ends in a space, U+0085 and a space. After that fix, all 90,480 files with memos of up to four of 12 characters, most of them white space, are read alike.

**Cost.** If the previous page paid a row whose memo it trimmed differently, a repeat from the file takes that row for an edit and is refused, until the character is removed.
