# The result file of `pay-batch` left a formula in a memo unquoted

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** The memo `order 17;=1234*2;` was written as it is, and a spreadsheet that splits at semicolons evaluates it.

**Cause.** The file quoted only what RFC 4180 requires.

**Fix.** A memo with anything but letters, digits and spaces is quoted.

**Tests.** `WalletRepeatIT.resultFileQuotesAMemoThatASpreadsheetCouldSplit`.

**Cost.** None.
