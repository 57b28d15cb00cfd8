# `rotate-key` denied that a gateway's recovery key was the wallet's

**Found by** a tester's script, `rotate-key-denies-gateway-recovery-key`.

**How it showed.** With `--recovery-key gateway.recovery`, the command said that this was no recovery key of the wallet.

**Cause.** It required the wallet's address in the file, and a gateway's key serves all its wallets.

**Fix.** Where the file is only compared with the ledger's record, one that names no wallet counts too.

**Test.** `WalletRepeatIT.rotationAcceptsARecoveryKeyFileThatNamesNoWallet`.
