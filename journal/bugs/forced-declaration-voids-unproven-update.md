# A forced declaration voided a payment that the operator held without its certificate

**Status:** fixed

**How it showed.** The script of [J7](j7-restored-members-late-operator.md), and later a tester's script `a1-declaration-voids-unproven-update`: a payment completes, the operator is killed at once, and all members are restored from earlier backups. After `declare-lost --force` the payment was void in 3 of 7 runs, although the operator had returned with the update.

**Cause.** The leader answers before its certificate is on disk, which takes up to 1 s. The base followed only certificates and the members' intact reports.

**Fix.** The next quorum [validates and keeps](../declared-base-selection.md) every update that a running node offers. Writing the certificate sooner only narrows the window, and a sync before each answer would slow every commit.

No fix covers a commit under another leader that no running node has received, so this declaration still needs `--force`.

**Test.** `NecessaryWaitTest.forcedDeclarationKeepsAnUpdateThatTheOperatorHoldsWithoutItsCertificate`, formerly an expected failure, and `OfferedUpdatesTest.newMembersKeepTheOperatorsUnprovenUpdateAfterEveryMemberIsGone`.
