# A dishonest minority can complete a payment that `declare-base` then voids

**Status:** fixed

A review found it by reading. Members that sign a lower base vote for nothing during 3 blocks. With 5 or 7 members, a full dishonest minority could sign and still vote beside the honest members that had not signed. If a holder that was given up returned in that block, a payment could complete, and the declaration voided it.

**Cause.** A majority of selections does not share an honest member with every vote threshold.

**Fix.** The command needs an agreement threshold of selections, which does. A majority suffices only if `--without` names every other member, so a minority that withholds its signatures blocks nothing.
A payment can then complete only if all its honest voters are members that the administrator has given up. They and the dishonest members must be a vote threshold, which is beyond any quorum's fault model, as after `declare-lost`.

**Rejected.** If the chain required the threshold, that minority could block the command for good. A freeze before the declaration fences no more: its reports are a majority too, and the other honest members may not see the block.

**Tests.** `DeclaredBaseTest.selectionsFenceAnHonestMemberOfEveryVoteThreshold` checks the command's search and the declaration that the chain applies, and `tools/check_freeze_rule.py` the counts. No test runs the whole attack.
Its first version required that the chain itself accept no majority of selections, and that remains unchecked because it is false. `BaseDeclaration` does not carry `--without`, so the chain cannot tell the permitted majority from another. Only the command, which runs in the chain's process, signs a declaration.
