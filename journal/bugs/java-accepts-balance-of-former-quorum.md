# Java clients accepted grants and balances that only former members had signed

**Found by** a tester's script, `java-accepts-balance-of-former-quorum`.

**How it showed.** `wallet balance` and `wallet hold list` printed invented figures under headers of an ended epoch.

**Cause.** The switch that listed an answer's headers for confirmation had a `default`, which exempted `GrantsPage`, `ProvenGrant` and `ProvenTotals`.

**Fix.** `Answer.listHeaders` has no default, so a new kind of answer does not compile without a case. TypeScript confirms inside its only check of a header.

**Tests.** `EndedEpochAnswersTest`. `AnswerHeadersTest` finds the certificates of every kind of answer by reflection, so a case that lists too few fails too.
