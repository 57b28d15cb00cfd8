# A row of `1,250 USD` paid 1

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `1,250 USD`, and `12,50 €` with a no-break space, were split into an amount and a memo, on the command line and in the web wallet.

**Cause.** The pattern of a split number allowed only an ASCII space and a currency symbol.

**Fix.** It allows any horizontal space, and a symbol or up to three letters. A longer word stays a memo, as in `500,2 tickets`.

**Tests.** Three cases in `test-vectors/batch-files.json`; they failed in the web wallet before the fix.

**Cost.** An unquoted memo such as `1 day` after an amount is refused.
