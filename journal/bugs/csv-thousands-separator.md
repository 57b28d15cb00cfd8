# A row of `1,250` paid 1

**Status:** fixed.

**Found by** an independent tester of the Java SDK and the command line. A developer found the padded rows.

**How it showed.** With a column `reference` after the amount, `pay-batch` paid 1 and exited with 0. `operator import` and the web wallet had the same rule. A row that was aligned with spaces passed under any header, as did `12,5` and `1,250 €`.

**Cause.** The check was off for a file that seemed to have a numeric column after the amount. Any row may omit its last cells, so other rows prove nothing. The search for the unquoted number also estimated the row's length without its padding.

**Fix.** The exemption is deleted, the search covers the row's whole text, and the pattern includes one decimal digit and a currency symbol.

**Test.** `test-vectors/batch-files.json`, of which six new cases failed before the fix, and `CustomerFileTest.refusesBalanceThatMayBeSplit`.

**Cost.** A comma-separated file with a short unquoted number after an amount, such as `900,100` or `900,17`, is refused. Quotes or semicolons resolve it.
