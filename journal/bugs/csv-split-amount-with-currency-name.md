# A row of `12,50 Euro` paid 12

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** `12,50 Euro`, `1,250.00 dollars` and `1,250/-` were split into an amount and a memo, on the command line and in the web wallet.

**Cause.** [The earlier fix](csv-split-amount-with-currency.md) took only a symbol or up to three letters for a currency.

**Fix.** No pattern tells a currency from a memo, so the digits alone decide, whatever text follows them.

**Tests.** Four cases in `test-vectors/batch-files.json`, which both readers run. They failed in the web wallet before the fix.

**Cost.** Unquoted memos such as `2 tickets` or `12/01/2027` directly after the amount are refused, and need quotes or semicolons.
