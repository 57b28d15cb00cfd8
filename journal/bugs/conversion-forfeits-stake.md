# A long data conversion forfeits the stake

**Status:** fixed.

**How it showed.** A reviewer read it in the code, and an independent tester of the operator tools repeated it on real processes; that script was lost.

**Cause.** A node converts its index before it connects to anything. After `silence_blocks` its stake is seized, and only the running node redeemed it,
within 30 blocks. A conversion of over 10 minutes therefore cost the stake.

**Fix.** From one block into a start until its end, a thread reads the operator's stakes from the chain and redeems the seized ones. That covers a slow opening of
the store, and a slow replay, as well.

**Test.** `StartupRedeemerTest` blocks a node's start against a real chain server. No conversion of a large store was run again.

**Cost.** A start that outlasts `silence_blocks` still loses the ledger, as any absence does.
