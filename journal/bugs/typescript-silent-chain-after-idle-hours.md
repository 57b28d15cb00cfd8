# With a silent chain, a TypeScript client that had been idle for hours could not pay

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** After 1,200 idle blocks and a change of members, the chain's host stopped answering. A payment timed out after 60 s.

**Cause.** The [earlier fix](typescript-silent-chain-blocks-payments.md) read 256 blocks from a node per failed query of the chain, and a silent chain fails one only every 15 s.

**Fix.** A read goes on to the node's last block. The limit also kept a slow node from being the only source for good, so each failed query now starts a read from the next participant, even while another runs. A read ends when its page adds nothing.

**Tests.** `sdk-typescript/test/chain-outage.test.ts`: "relays every block up to the tip" and "a stalled participant" failed before the fix.

**Cost.** Overlapping reads can fetch a page twice. Catching up still takes a round trip per 8 blocks, and nodes keep only their last 8,640.
