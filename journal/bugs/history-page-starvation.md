# One client starves the others' history reads

**Status:** fixed.

An independent tester of overload kept 8,000 reads of 99 entries outstanding from one free wallet. Another wallet's page of 100
entries then ended with `timeout` after 40 s. The script showed the same on `3faaf69` when it was run again.

## Cause

`PendingCalls` built the pages that a certificate released cheapest first, without aging, so a steady flow of smaller pages kept a larger one waiting.

## Fix

The pages wait in a fair queue with one share per wallet (`FairQueue`). A wallet's reads of its balance have a share of their own. The first version lacked that,
so a balance waited behind the same wallet's earlier pages, and `flood.test.ts` timed out in one of two runs of CI.

Aging by arrival was rejected: 65,536 calls can be pending, so an honest page would still wait for all of them. A client with many wallets gets as many shares,
but each large page needs as many entries, and those that cost nothing are rationed.

## Test and cost

`ReadFloodTest.smallPagesOfOneWalletDoNotStarveALargerPageOfAnother` failed before the fix. Under the tester's flood the page now takes 0.1 s.
`balanceDoesNotWaitForEarlierPagesOfItsWallet` failed with the first version. A wallet's small page can now wait behind its own larger ones of earlier updates.
