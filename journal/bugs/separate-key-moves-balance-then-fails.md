# `separate-key` moved the balance and then failed

**Status:** fixed

**Found by** a review of the code, and shown by an independent tester of the operator's tools.

**How it showed.** With another operator's key as `--account-key`, the whole balance went to that operator, and the registration was refused.

**Cause.** The chain takes orders only from accounts with a balance, so the command paid first.

**Fix.** It refuses a key that belongs to an operator, pays 1 if the account is empty, registers it, and only then moves the rest.

**Test.** `OperatorRepeatIT.separateKeyMovesNothingToAKeyThatCannotBeRegistered` failed before the fix.

**Cost.** One more block. A registration that is refused for another reason leaves 1 in the new account.
