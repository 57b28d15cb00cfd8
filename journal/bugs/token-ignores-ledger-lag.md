# Nodes without the chain refuse the tokens of `wallet token`

**Status:** fixed.

**Found by** a review of [the fix for lagging ledgers](nodes-without-chain-refuse-all-payments.md). A developer reproduced it on a real cluster.

**How it showed.** The nodes were cut off from the chain for about 380 blocks. All four answered a new token with `expiry_too_far`.

**Cause.** The command computed the credential from the chain's height. The SDKs lower theirs after a refusal, which the command never sees.

**Fix.** `NetworkClient.chooseCredentialHeight` checks for a lag first.

**Cost.** The command now asks the ledger for its head. It waits up to 3 s if no node answers, and about a block if the head is over 180 blocks old.
It does not wait for a stalled ledger, whose tokens keep the chain's height. [If that ledger also lags](expiry-chosen-without-header.md), print them again once it has resumed.

**Test.** `LaggingLedgerTest.nodesAcceptTheCredentialHeight`.
