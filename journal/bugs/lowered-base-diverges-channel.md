# A base that is lowered beside a frozen peer diverges their channel

**Status:** open

**Found by** `simulate --runbook`, seed 51001511. It was not tried on real processes.

**How it shows.** Ledgers 0 and 2 lose most of their disks. `declare-base` lowers ledger 0 to height 464, on a branch that left the committed one below height 463. Both ledgers then log `channel_diverged`: ledger 0 has sent 8 messages, and ledger 2 has processed 10. The repair logs `awaits=messages blocks_requests=true` for the remaining 60 blocks, and a transfer stays open.

**Probable cause,** from the trace and the code only. `ChannelCheck` drops an abandoned branch only if a majority of the peer's members shows a conflicting message. Ledger 0 selected its base while ledger 2 was still frozen, with one member of 3 absent and two restored from backups. Ledger 2 resumed afterwards, from a base with the committed branch's messages.

**Not built, for lack of time.** A selection could wait for a frozen peer's base, but two frozen ledgers must not wait for each other.

**Test.** `RunbookSeedsTest.baseThatIsLoweredBesideAFrozenPeerKeepsTheirChannelOpen` is marked as expected to fail. It pins the seed, so a change of the simulation's timing can hide the bug without fixing it.
