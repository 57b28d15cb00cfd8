# `declare-base` waits without end for a peer ledger that serves

**Status:** fixed. Shown only in the simulator.

**Found by** the runbook seed 83000021 on `41d56333`.

**How it showed.** A freeze ended with an endorsed base, of which every copy was lost. A backup had an unproven update that paid another ledger. For 150 blocks, `declare-base` answered that the members await that ledger's members, and told the administrator to recover it first, although it served.
Only `--without` for those members would have ended the wait, and it skips the comparison that [keeps the channel intact](lowered-base-diverges-channel.md).

**Cause.** The selection asks the peer for the messages that it has processed. `RepairServer` served them only to a ledger that was frozen or had had a declaration. A ledger that lacks an endorsed base is neither. The existing tests all ran `declare-lost` first.

**Fix.** It also serves a ledger that its `StallWatcher` finds stalled, which no minority can fake. Dropping the condition was rejected: any operator could then take a fifth of every member's thread at all times.

**Cost.** The participants of a stalled ledger can take that fifth, as those of a frozen one could.

**Looked for elsewhere.** The selection's other requests (`FetchOffer`, `FetchBranch`, `FetchInboundHead`) do not depend on the requester's freeze.

**Test.** `OfferedUpdatesTest.peerLedgerAnswersTheSelectionBelowALostEndorsedBase`. The seed passes on `41d56333` with this change.
