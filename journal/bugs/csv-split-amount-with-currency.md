# A row of `1,250 USD` paid 1

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `1,250 USD`, and `12,50 €` with a no-break space, were split into an amount and a memo, on the command line and in the web wallet.

**Cause.** The pattern of a split number allowed only an ASCII space and a currency symbol.

**Fix.** It allowed any horizontal space, and a symbol or up to three letters. [A later fix](csv-split-amount-with-currency-name.md) allows any text.

**Tests.** Three cases in `test-vectors/batch-files.json`; they failed in the web wallet before the fix.

**Cost.** An unquoted memo such as `1 day` after an amount is refused.
