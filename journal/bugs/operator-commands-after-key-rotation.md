# `release` and `import` worked with neither key after a rotation

**Status:** fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** The old key was refused by the ledger. The new one gave `unknown_wallet`, or was not the account's.

**Cause.** Both commands took the wallet's address from the signer, and ignored the one in the key file.

**Fix.** They use the key file's wallet. `import` requires that to be the wallet of the epoch's operator, and a replaced key gets an explanation.

**Test.** `OperatorRepeatIT.commandsWorkAfterARotationOfTheOperatorsWallet` failed before the fix. The tester's script passes.

**Cost.** None.
