# A chain in a container cannot revoke an auditor

**Status:** fixed.

## How it showed

An independent tester of the operator's tools added an auditor and removed it again, with an empty `/dev/shm` at each start. The auditor stayed, also after the documented remedy.

## Cause

The fix of [the restore that reverted parameters](chain-restore-reverts-parameters.md) ignored a file that equals an earlier version unless the store was known to be current.
Without a tip marker it never is, and the remedy's last step is always an earlier version.

## Fix

- Such a file still revokes the auditors that it omits. An old copy can thus only remove access.
- Once the administrator has replaced an ignored file by the published values, the chain forgets the ignored version, so a return to it is an edit.

## Test

`ChainParametersTest.returnToAnEarlierFileRevokesAnAuditorAfterAReboot` and `ignoredFileIsAnEditOnceThePublishedValuesWereConfirmed`. Both failed before.

## Cost

A standby host's old genesis file revokes the auditors that were added since. The chain publishes them again after an edit.
