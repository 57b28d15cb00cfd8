# A rollback of the chain's host forked the chain

**Status:** fixed for blocks that any participant holds. **Found by** a tester's script `a3-journal-rollback-forks-chain`: with 4 of 6 nodes answering, the chain signed second blocks, and the other two nodes halted.

**Cause.** After a reboot the chain trusted its file journal once a majority had answered. The host's snapshot had rolled that journal back too.

**Fix.** With a journal on its own host, and no tip marker from this boot, the chain waits for every participant. Once a majority has answered it serves routes and epochs, so wallets without a cached route can pay.
It serves no blocks, because a node would take that tip as the end of its lost state.

**Cost.** A reboot beside a participant that is down needs `chain skip-wait`, and any operator can force that by not answering. Takeovers, deposits and withdrawals wait meanwhile. A restart of the process and etcd wait as before.
Skipping the operators that the chain shows as absent was rejected: the rolled-back state is what says so.

**What remains.** Blocks that only clients saw leave no trace outside the host, and a resumed memory snapshot runs no start. Only a journal on other hosts covers them.

**Tests.** `ChainRecoveryTest.rollbackOfTheWholeHostWaitsForEveryNodeAndServesRoutesMeanwhile` and `rebootWaitsForEveryNodeThatIsNotSkipped`.
