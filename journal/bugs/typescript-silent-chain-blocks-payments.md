# With a silent chain, an idle TypeScript client did not follow a handover in time

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** After 50 idle blocks and a change of members, the chain's host stopped answering. A payment did not complete, although the command line's did.

**Cause.** The SDK took one page of 8 blocks from a node per failed query, and a silent chain fails a query only after 1.5 blocks.

**Fix.** It takes up to 32 pages per failed query.

**Tests.** `sdk-typescript/test/chain-outage.test.ts`, "one failed query of the chain".

**Cost.** None. The limit of 32 pages was [a bug too](typescript-silent-chain-after-idle-hours.md), and is gone.
