# The TypeScript follower kept every event while a ledger was stalled

**Found by** a tester's script `feed-follower-retains-events`.

**How it showed.** The heap grew by 1,100 bytes per event of the other ledgers.

**Cause.** Each `Promise.race` left a reaction on the stalled ledger's promise, which referenced the winning page.

**Fix.** Each requested page has one reaction, which appends it to a queue. Java has a thread per ledger, and never had the fault.

**Tests.** `feed-retention.test.ts`.
