# A dry run accepted an id that was used for other content

**Status:** fixed.

**Found by** reading, as a lead. A developer reproduced it on a real cluster.

**How it showed.** `pay --dry-run --id` exited with 0 for another amount than the id had paid. The payment itself exited with 1.

**Cause.** The dry run checked only the form of the id.

**Fix.** It reads the id's outcome and pending request, as the payment does. Other content, or an outcome that failed, is an error. For a payment that was sent already it prints `"repeat": true`, and needs no balance.

**Test.** `WalletRepeatIT.dryRunReportsWhatAUsedIdWouldDo`; it failed before the fix.

**Cost.** A dry run with `--id` needs a proof of absence from the members.
