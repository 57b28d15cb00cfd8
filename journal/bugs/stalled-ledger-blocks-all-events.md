# One stalled ledger withheld all polled events

**Found by** a tester's script `stalled-ledger-blocks-all-events`.

**How it showed.** `GET /v1/events` waited for its timeout, and discarded the other ledgers' events.

**Cause.** One pass read all ledgers, and failed with the first.

**Fix.** `EventPageReader` has a pass per ledger. A page ends 2 s after its first event, and serving ledgers are read again while another is pending.

**Cost.** During a stall each poll takes 2 to 4 s. A ledger that needs longer waits for a poll in which the others have no event.

**Tests.** `EventPageReaderTest`.
