# The search did not find the id of a payment request

**Found by** a tester, in Chromium. It is the id that `wallet request` prints.

**Cause.** An entry has the id of an attempt, a row or a refund, and the search compared only that.

**Fix.** For an entry whose id starts like a searched UUID, the page looks up its request and batch as a statement does. Comparing the ids alone would be wrong: a payer can give a smaller transfer the id of an attempt. An expanded entry shows both.

**Test.** `wallet-history.ts`, "a request's id finds its payment and refund...".
