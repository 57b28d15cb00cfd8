# A memo that started with `-h` or `-V` was refused

**Status:** fixed.

**Found by** an independent tester, as a lead. A developer repeated it on real processes.

**How it showed.** `wallet pay --memo -hello` and `--memo=-Vacation` exited with 2, while `--memo -x` paid.

**Cause.** picocli refuses a value that starts like a short option or equals an option's name, also after `=`.

**Fix.** `TextArgument` escapes the value of `--memo`, `--reference` and `--refund-id` during the parsing. A separate argument that names an option is still refused, so `--memo --dry-run` pays nothing. picocli's own switch was not used, because it accepts that too.

**Cost.** None. Other values, such as file names and a batch's id, still cannot start with `-h` or `-V`.

**Test.** `TextArgumentTest` failed before the fix.
