# Declarations in one block void payments that none of them names

**Status:** fixed

**Found by** `simulate --runbook`, seeds 51001263 and 51003170: `DeclaredLosses` saw a void payment that no command had named. It was not tried on real processes, where it takes concurrent commands, because each waits for its block.

**Cause.** `declare-lost` judged its risk by the last block. Several forced declarations each left a majority of a quorum of 7, and together left none. No block checks a forced declaration.

**Fix.** The command counts the members that queued declarations name as declared, so the one that removes the majority names the loss. No rule of the chain changes. A queued `--withheld` or `--without` of a member with an intact report is still not counted.

**Test.** `OfferedUpdatesTest.declarationNamesTheLossThatItCausesWithAQueuedDeclaration`.
