# A withdrawal to a raw key failed during an outage, and its repeat said that nothing was sent

**Status:** fixed.

**Found by** an independent tester of the clients. [The check of raw keys](j13-raw-account-key.md) introduced it, so no release had it.

**How it showed.** While the chain restarted, `withdraw --raw-account` exited with 1 at once, and TypeScript threw. With the nodes down and the account emptied, the repeat of a paid id said "nothing was sent".

**Cause.** The check queried the chain once. The command also took a timeout of the id's lookup for an unused id.

**Fix.** Both clients repeat the query until the timeout. The command refuses a chosen id only once the members confirm that it has no outcome, and reports a timeout as `unknown`.

**Failed attempts.** None.

**Cost.** In Java the check and the withdrawal have separate timeouts.

**Tests.** `WalletRepeatIT.rawAccountNeedsABalanceUnlessTheWithdrawalIsARepeat`, and "a withdrawal to a raw key repeats" in `network.test.ts`. The tester's script passes.
