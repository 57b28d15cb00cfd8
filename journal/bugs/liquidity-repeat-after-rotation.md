# After a key rotation on a later ledger, a liquidity release applies twice

**Status:** fixed.

## How it showed

It was an untried lead from [the fix for a change of ledger](liquidity-repeat-after-handover.md). A developer reproduced it on real processes.

An operator with a separate account key released 700 on ledger 1 with `--id R`, resigned, and joined again on ledger 5. It rotated the signing key of its wallet on ledger 5, and repeated
`liquidity release --id R` with the new key as `--account-key`, as docs/operating.md says. The release applied again: that wallet's balance rose from 30 to 730. Before the rotation, the same repeat changed nothing.

This breaks the promise of docs/cli.md that a repeat returns the first outcome after any key rotation. Both amounts are the operator's own liquidity and go to its own wallets, so no money is lost or created.

## Cause

`ReleaseCommand.findFormerWallet` asks `AccountKeyOption.loadWallet` for the wallet on each former ledger. The rotated key's file names a wallet on ledger 5 only, so for ledger 1 `readWalletAddress`
builds the address from the rotated public key. That wallet does not exist, and the members confirm that it has not used the id. `selectWallet` also tries the node's key, but nothing tries the account's.

## Fix

The lookup on former ledgers guessed which wallet the first run had used, and each guess had a case that it missed. It is deleted. `--id` now needs `--ledger` once the operator has run
several ledgers, so no default can change between a run and its repeat.

## Test

`OperatorRepeatIT.releaseIdAppliesOnceAfterAKeyRotationOnALaterLedger`.
