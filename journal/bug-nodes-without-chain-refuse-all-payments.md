# Payments stop after 30 blocks if only the clients reach the chain

**Status:** open.

**Found by** an independent tester of recorded histories. A developer reproduced it on a real cluster.

**How it showed.** Every node was partitioned from the chain, which kept running and answered the clients. After 15 blocks, payments completed. After 35, the TypeScript SDK returned `unknown` and `wallet pay` exited with 4, both with `expiry_too_far`.
Reads worked, and the overview said `serving`. In the tester's load run, all such payments ended after the partition healed, and no money was lost. With the chain stopped instead, both clients paid.

**Cause.** Both SDKs set a request's expiry to the chain's height plus 30. A ledger accepts at most 60 above its own chain height, which stops during the partition.

**Not fixed.** No fix was attempted: batch claims and proofs of expiry rely on expiries, and no time remained to test a change of them.

**Proposed fix.** In both SDKs, limit the expiry to 60 above the chain height of the ledger's current certified header. It needs no change to a ledger's rules or a stored format. These cases need tests first:

| case | risk |
| --- | --- |
| A node replays an old header | The request is expired when it is signed. So the header must come from a linearizable read or a majority's heads. |
| A ledger catches up by more than 60 blocks | Every request in flight expires at once. |
| The chain's height is past the limited expiry | `RequestTracker.getStatus` waits for a proof of expiry, which the ledger cannot give yet. |
| A refused request is signed again | Its first signature becomes valid later. A proof of expiry must cover the highest expiry, and the ledger must remember the id until then. So apply the limit before the first signature only. |
| A batch | `BatchSender` derives the minimum height of its absence proofs from the expiry, so a lower expiry accepts older proofs. |

**Test.** `AvailabilityLimitTest.paymentCompletesWhileOnlyTheClientReachesTheChain` is marked as expected to fail. Its mock nodes are 35 blocks behind the chain, and apply the ledger's limit. As a control, a client with `expiryBlocks` of 15 pays. The TypeScript SDK has no such test.
