# A repair needs the administrator's approval if the peer answers late, or no node holds its proof

**Status:** open, and narrower than in 0.4.0.

**Found by** a review of the known limits. 5 of 72 [seeds](lost-debit-stalls-ledger.md#independent-check) had needed an approval, which nothing could verify.

**Fixed part.** Former participants deleted the proofs of their deliveries with the ledger, and only 16 epochs were asked. They now keep one row per source, and all epochs are asked
(`ChannelRepairTest.formerParticipantKeepsTheVoidCertificateWhenItDeletesTheLedger`). `repair_waiting` says whether the node has verified a certificate of the head.

**What remains.** A certificate counts for 30 blocks, since its signers then have no stake. A later one needs the approval, with `certificate=late`.
If every holder has lost its disk, or the peer had the messages only from its own repair, the approval still trusts the peer's majority.

**Not built.** Accepting a late certificate would extend [void-keys-invent-debits](void-keys-invent-debits.md) to any age. That bug's fix would remove both cases.

**Test.** `ChannelRepairTest.peerThatAnswersLateNeedsNoApproval`.
