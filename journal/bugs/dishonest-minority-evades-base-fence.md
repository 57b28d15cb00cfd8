# A dishonest minority can complete a payment that `declare-base` then voids

**Status:** open

A review found it by reading. Members that sign a lower base vote for nothing during 3 blocks. With 5 or 7 members, a full dishonest minority can sign and still vote beside the honest members that have not signed. If a holder that was given up returns in that block, a payment can complete, and the declaration voids it.

**Cause.** A majority of selections does not share an honest member with every vote threshold.

**Rejected.** Requiring more selections lets that minority block the command for good. A freeze of the current epoch before the declaration would fix it, and is not built.

**Test.** `DeclaredBaseTest.selectionsFenceAnHonestMemberOfEveryVoteThreshold` is marked as expected to fail. It shows that the chain accepts too few signers; no test runs the whole attack.
