# A restore of the chain on its former host reinstated a revoked auditor

**Status:** fixed.

**Found by** an independent tester of the operator's tools.

**How it showed.** The chain moved to a standby host, which revoked the auditor, and was then restored on its first host. It published that host's old auditor, who read every ledger again.
It took one other change of a parameter, before the move or at the return.

**Cause.** [The earlier fixes](chain-restore-reinstates-auditor.md) recognized an old genesis file only if the store listed exactly that file. The list lacks the files of recovered blocks, edited old files,
and a file that the administrator has replaced with the published values.

**Fix.** After `chain restore`, every stored block counts like a recovered one: no value or auditor that a block has published is an edit.

**Failed attempt.** The first version took a file that combined earlier values for an unedited one, and so kept an auditor that it omitted. The second did so after a restart during the recovery. Independent testers of the fixes showed both.

**Test.** In `ChainParametersTest`, `fileOfEarlierValuesRevokesTheAuditorThatItOmits`, `restoreBesideTheFileOfARecoveredBlockRevertsNothing`, `restoreBesideAnEditedOlderFilePublishesOnlyTheEdit` and
`confirmationOfThePublishedValuesDoesNotExtendToALaterRestore` failed before the fix.

**Cost.** A start after a restore beside another file reads every block once. A deliberate return to an earlier value or auditor at that start is only logged as `genesis_parameters_outdated`.
A store that is copied by hand looks like a reboot, after which only an unedited old file is recognized.
