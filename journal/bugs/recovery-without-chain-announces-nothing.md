# A recovery announced nothing while the chain was down, and exited with 0

**Found by** a review of [the announcement of new keys](replaced-key-charges-mandates.md).

**How it showed.** With the chain paused, `wallet recover` replaced the key, printed a warning and exited with 0. The replaced key could still charge the wallet's grants on every other ledger.

**Cause.** Only the chain gave the number of ledgers, and the exit code ignored the announcement.

**Fix.** Without the chain, both SDKs announce to ledger 0, 1 and so on, until the wallet's ledger rejects one as unknown. The channels deliver those notices without the chain. The command exits with 4 while any ledger has not confirmed.

**Cost.** One commit per ledger in turn, and one rejection.

**Test.** `OutageIT.recoveryWithoutTheChainRetiresTheKeyAndIsUnfinished`.
