# A newcomer refused a large ledger's honest snapshot for 2 blocks

**Status:** fixed

**How it showed.** In a tester's script `snapshot-rounds-prolong-outage`, one dead member of 3 paused a ledger of 800,000 wallets with recovery keys for 43 to 47 s.

**Cause.** The newcomer silently dropped every offer of over 128 chunks, and doubled that limit only after a timeout of every holder.

**Fix.** That of [snapshot-chunk-limit](snapshot-chunk-limit.md): the other holders' sizes justify the first offer. The pause was then 31 s in one run on contended cores. A refusal is logged, and ends the peer's turn at once.

**Test.** `LargeSnapshotTest.wipedMemberAcceptsTheFirstOfferOfALargeSnapshot`.
