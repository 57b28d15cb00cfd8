# A payer's memo became a formula in the web wallet's statement

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** LibreOffice Calc, with a semicolon among its separators, evaluated the memo `order 17;=1234*2;` of an exported statement.

**Cause.** The page quoted a memo only if it had a comma or a quotation mark, and escaped only a formula at its start.

**Fix.** The memo column of statements and batch results is always quoted. No other column holds a stranger's text.

**Test.** `web/test/csv.test.ts`, "a memo is quoted"; it failed before the fix.

**Cost.** None.
