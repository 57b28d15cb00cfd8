# Three wrong results of operator commands

**Status:** fixed.

An independent tester of the operator tools found all three.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Invalid arguments to `join`, `address`, `init` and `genesis` exited 1, not 2. | They were checked after parsing, with the exception of a failure. | Addresses have converters, and the other checks are usage errors, also those that `cluster up` shares. | `MainTest.invalidOperatorArgumentsExitWithTheUsageCode`, `OperatorRepeatIT.joinRefusesAnInvalidQuorumSizeWithTheUsageCode` |
| An immediate repeat of an interrupted `separate-key` exited 1, although the balance had moved. | The first run's queued order emptied the account, so the chain refused the second. | After a failed order, an empty account is a success. | `OperatorRepeatIT.separateKeySucceedsAfterTheQueuedOrderOfAnInterruptedRun` |
| After `separate-key`, `import` skipped a row whose balance was edited. | It looked for earlier imports only in the new account's wallet. | It also looks in the node key's wallet. | `OperatorRepeatIT.importRefusesAnEditedBalanceAfterSeparateKey` |

**Not covered.** The outcomes of another operator's import, or of a node key's wallet after a key rotation, need a key that the command lacks. Such rows count as imported before, whatever their balance.

**Cost.** After `separate-key`, an import checks each new row twice.
