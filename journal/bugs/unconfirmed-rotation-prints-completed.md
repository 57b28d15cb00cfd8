# An unconfirmed rotation prints `completed` and exits with 4

**Status:** fixed.

**Found by** a tester of [the recovery without the chain](recovery-without-chain-announces-nothing.md).

**How it shows.** While a ledger has not confirmed the new key, `recover --json` and `rotate-key --json` exit with 4 and print the status `completed`. A script that reads the status does not repeat the command, and the replaced key keeps its grants there.

**Cause.** Only the exit code took the unconfirmed ledgers into account.

**Fix.** The status is `unknown`, as with every other exit code 4.

**Test.** `OutageIT.recoveryWithoutTheChainRetiresTheKeyAndIsUnfinished`.
