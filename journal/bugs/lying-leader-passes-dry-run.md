# One node's answer made an unopened wallet count as open

**Status:** fixed.

**Found by** an independent tester of the clients.

**How it showed.** A proxy replaced the leader's answer to `CheckOpen` by a head. A batch's review then called an address open that no wallet has. The payment would have been refunded.

**Cause.** "Not open" needed a majority of the members, and "open" one node's word. A head proves nothing about a wallet.

**Fix.** `isWalletOpen` asks every current member, and returns what a majority answers. A proof of the wallet's state would disclose its balance.

**Test.** `sdk-typescript/test/merchant.test.ts`, "one node's answer does not decide"; it failed before the fix.

**Cost.** One call per member and recipient in a review, instead of one per recipient.
