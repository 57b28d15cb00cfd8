# A moved node could not withdraw the height of a removed store

**Status:** fixed.

**Found by** an independent tester of the chain's recovery.

**How it showed.** A restored chain waited for the unreadable replaced store of a node with an unpublished API port. It kept waiting after that store was moved away and the node restarted.

**Cause.** The chain kept each node's highest signed height, so that a replayed answer could not end a wait.

**Fix.** Once replaced stores count, an answer with a later signed time than all earlier ones replaces the height.

**Cost.** If the node's clock steps back, the lower height counts only once the clock has caught up, or the chain has restarted.

**Tests.** In `ChainRecoveryTest`, `movedNodeWithdrawsTheHeightOfARemovedStore` failed before the fix. `earlierAnswerDoesNotWithdrawTheHeightOfAReplacedStore` covers replays.
