# Inputs that 0.3.0 accepted were refused without an upgrade step

**Status:** fixed.

**Found by** an independent tester of the clients' fixes.

**How it showed.** `wallet withdraw --raw-account` to a new account, and a batch with a row such as `ADDRESS,1200,12 Jan`, exited with 1. Nothing was sent.

**Cause.** Both refusals are intended ([raw keys](j13-raw-account-key.md), [split amounts](csv-split-amount-with-currency-name.md)), but the changelog did not list them, and docs/cli.md did not give the rule for amounts.

**Fix.** CHANGELOG.md has an upgrade step for each, and docs/cli.md gives the rule. The refusals stay, because the same inputs can lose money or pay a wrong amount.

**Tests.** No test reads the changelog. "memos that start with a number" in `test-vectors/batch-files.json` and `WalletRepeatIT.rawAccountNeedsABalanceUnlessTheWithdrawalIsARepeat` follow the upgrade steps.

**Cost.** Such programs need those steps.
