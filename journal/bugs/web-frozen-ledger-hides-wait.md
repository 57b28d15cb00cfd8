# The explorer showed progress on a ledger that waited for an administrator

**Found by** a tester, in Chromium. After most members lost their disks, it said that they "agree on its last change", with the takeover "in progress".

**Cause.** The page had one sentence for every freeze. Only the admin API had the awaited members.

**Fix.** The public `GET /v1/blocked-ledgers` serves the record that `chain status` prints, so the two cannot disagree. A read queries nodes, so all callers share one, at most once per second. The page names the awaited nodes, and says when only the administrator can end the wait.

**Test.** `explorer.test.ts`, "a ledger without a majority is stalled, and waits for the administrator...".
