# A dead operator looked healthy after its takeover

**Found by** a tester, in Chromium. Every sign of the fault went once it had lost its ledger and seats.

**Cause.** The page polled only participants, because anybody can register a URL.

**Fix.** It also polls the operators that a listed takeover replaced for their absence, and any node that was down when it lost its last seat. Each of them had posted a stake. After a reload, a dead node that was only a member is no longer shown.

**Test.** `explorer.test.ts`, "a killed operator's ledger gets another leader...".
