# The Java SDK installed a key file of another wallet

**Status:** fixed.

**Found by** an independent tester of the fixes.

**How it showed.** `setRecoveryKey` completed with a new wallet's key file. Afterwards neither that file nor the old one recovered the wallet. `rotateKey` had the same gap.

**Cause.** Only TypeScript compared the file's wallet and role.

**Fix.** Java refuses such a file before it signs.

**Test.** `WalletRepeatIT.keyFileOfAnotherWalletOrRoleIsRefused` failed before the fix.

**Cost.** A program that rotates to such a file must now generate it for the wallet.
