# An exported memo lost its joiners

**Found by** a tester's script, `joiner-escaped-in-exported-memo`.

**How it showed.** CSV statements and result files had `\u200c` and `\u200d` in place of the joiners that Persian and many emoji need.

**Cause.** Memos used the escaping of error messages, which covers every format character.

**Fix.** A memo in CSV or a terminal escapes only controls, line separators, the byte order mark, and the bidirectional embeddings, overrides and isolates.

**Test.** Two cases of `test-vectors/exported-memos.json`, for the command line and the web page.
