# A member stays stuck at a handover

**Status:** fixed.

**How it showed.** An independent tester of the core saw it under load with faults; the script was lost, so the cause below may not be the only one. A new script killed a member before
a handover, stopped the chain, and restarted the member after the handover. It executed the handover and nothing more, while its peers went on.

**Cause.** Until a block records a handover, a replica enters the next epoch only with the handover's own certificate. Peers sent only their newest certificate.
The member stayed out until the next block, so for a whole chain outage, and one more failure would have stopped the ledger.

**Fix.** A peer whose heartbeat shows an uncertified handover as its head gets that certificate.

**Test.** `MissedHandoverTest`.

**Cost.** None.
