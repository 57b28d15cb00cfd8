# The skip file made a restored chain ignore running nodes

**Status:** fixed.

## How it showed

It was a lead from reading the code, and a developer repeated it on real processes. A chain was restored from a backup of height 7, and `skip-unreachable-nodes`
was created before its start. The nodes were paused for the chain's first 4 s. It signed a second block at height 10, and a node's `/ready` reported the fork.
Without the pause it recovered every block.

## Cause

The file ended the recovery after one round, whatever its result. That included a node that missed the 2 s timeout, and one that had reported newer blocks but failed to serve a page.

## Fix

The file by itself skips only nodes whose connection fails before the timeout. It skips any other node only if it is created or touched while the chain
already waits for that node, which `/ready` and the log then name. A longer timeout was rejected, because any pause can exceed it.

## Cost

A host that is gone and drops packets looks like a paused one, so the administrator must touch the file after the start. A node that is stopped during the
chain's start is still skipped; that is what the file asks for.

## Test

`ChainRecoveryTest.skipFileFromBeforeTheStartSkipsNoNodeThatTimesOut` and `nodeThatClaimsNewerBlocksIsSkippedOnlyAfterTheFileIsTouched` failed before.
