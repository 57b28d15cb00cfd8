# Histories lacked the request that a credit had paid

**Found by** a tester: its script `gateway-history-lacks-request`, and a lead about `wallet history --follow`.

**Cause.** The gateway made no lookup, although its documents list `request`. And one failed lookup ended the lookups of a command, also of one that follows a history for days.

**Fix.** The gateway uses `PaidRequests` too. A failed lookup sets the page's `warning`; an error would make a history unreadable after a gap. Each followed entry gets its lookup, and its own warning.

**Cost.** One lookup per credit whose id has the form of a request's payment. While those fail, each such followed entry waits up to 10 s.

**Tests.** `GatewayIT.historyNamesThePaidRequest`, `PaidRequestsTest`.
