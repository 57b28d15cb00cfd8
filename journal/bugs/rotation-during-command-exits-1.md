# A credited deposit exited with 1 if the key was rotated during it

**Status:** fixed.

**Found by** an independent tester of recorded histories.

**How it showed.** Another process rotated the wallet's key while `wallet deposit --json` waited for its block. The deposit was credited, but the command exited with 1 and printed no document. Only standard error had the id.

**Cause.** After the chain had applied the order, `DepositSender` read the wallet with the replaced key. It reported only a timeout as an unknown outcome.

**Fix.** `UNAUTHORIZED` after the order has applied becomes `TIMEOUT`, the code that tells a caller to repeat the id. The command prints `unknown` and exits with 4. A key that was replaced before the call still fails with `UNAUTHORIZED`, before any order is sent.

**Test.** `WalletRepeatIT.depositIsUnknownIfItsKeyIsReplacedBeforeTheCredit`; it failed before the fix.

**Cost.** `depositFunds` can fail with `TIMEOUT` before its deadline. The message includes the ledger's refusal.
