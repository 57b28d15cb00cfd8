# `cluster up` failed after an operator changed a key or a port

**Status:** fixed

**Found by** a review of the code, and shown by an independent tester of the operator's tools.

**How it showed.** After a change of `api_listen`, it waited for the old port until its timeout.

**Cause.** It took the port from `cluster.json`. It also read each operator's wallet with the node's key, as `join` did with the account's, and a rotation or `separate-key` invalidates that.

**Fix.** It takes the port from the node's configuration. Both commands read a wallet that is not open, with a new key: that answer also waits for a new commit.

**Test.** `OperatorRepeatIT.clusterUpFollowsAChangedListener` failed before the fix. `commandsWorkAfterARotationOfTheOperatorsWallet` runs both commands after a rotation.

**Cost.** None. `cluster up` still supports only plain HTTP.
