# `wallet token` failed while the chain was down

**Status:** fixed.

**Found by** an independent tester of clients.

**How it showed.** The command exited with 1 despite a stored route, although commands read while the chain is down.

**Cause.** It took the nodes and the credential's height only from the chain.

**Fix.** If the chain does not answer, it uses the stored route, and the chain height of a linearizable read of the wallet.

**Test.** `TokenOutageIT`, which failed before.

**Cost.** Without the chain, the ledger must be serving and accept the key. Without a stored route, the command fails after `--timeout`.
