# A dry run ignored the fee limit

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** `wallet pay --dry-run --max-fee 0` printed "Would pay" and exited with 0. The payment exited with 1. `pay-batch --dry-run` was not affected.

**Cause.** The dry run returned before the check of the fee.

**Fix.** A dry run with `--max-fee` makes that check.

**Failed attempt.** Applying the default limit too failed `BusinessIT.unusualFeeIsListedAndNeedsConsent`: a dry run without `--max-fee` is how a script learns an unusual fee.

**Test.** `WalletRepeatIT.dryRunRefusesAFeeAboveTheLimit`, which failed before the fix.

**Cost.** None.
