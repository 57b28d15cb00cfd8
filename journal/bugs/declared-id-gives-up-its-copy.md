# `declare-lost --force` gives up the copy of a running node among its ids

**Status:** fixed

A tester saw it on real processes, in 2 of 2 runs. All participants of a ledger restored backups, and one member kept the only copy of a completed payment in its `before-restore-*`. The runbook puts that member among the ids, since it "lost its data". It answered the run without `--force` and was restarting during the forced run, which voided the payment.

**Cause.** The ids had two meanings: stop waiting for these members' reports, and give up their copies. [The earlier fix](force-gives-up-newly-silent-holder.md) kept the second one.

The same mistake had a second form, which the simulator showed. A node among the ids that had reported no loss, such as the ledger's operator, was not awaited by the recovery although it had answered the forced run. A short delay of its messages then voided its payment.

**Fix.** Only `--without` gives up a copy. A declaration with a risk needs every silent node in that list, and after `--force` the recovery awaits every declared holder that has answered. A conviction is the exception, since `--withheld` says that the node does not cooperate.

| Rejected | Why |
| --- | --- |
| Need `--without` only for a node that has reported lost data | A node may be named before its report arrives, and a repeated command names the members that are already declared. Both can run |
| Let the chain remember the preview's answers | That needs state and an expiry, and a forced run may have no preview |

**Cost.** Forcing a declaration of dead nodes names them twice: `declare-lost 1 2 3 --without 1,2,3 --force`. A forced declaration of a node that answers the chain but not its peers needs a repeat with `--without`, as `chain status` says.

**Why no seed found it.** The runbook's administrator ran no preview, no node stopped before its forced run, and `DeclaredLosses` excused the copy of every stopped node. It now names only the absent nodes that a preview lists, and restarts a random node during a fifth of the forced runs with a risk. A command with a risk must have every stopped node in `--without`. With the old rule, 22 of the first 28 seeds then fail, and none of 30 did before; with the fix, 120 seeds pass.
`SimulatedAdministrator` and the scripted `SimulatedChain.declareLost` also name what a preview lists. They run it in the same instant, so they still give up every silent node and cannot show this bug. `promise-check --runbook` restarts no node between the two runs either.

**Tests.** `OfferedUpdatesTest.forceGivesUpNoDeclaredHolderThatAnsweredThePreview` and `recoveryAwaitsADeclaredHolderThatAnswers`; `DeclareLostIT` and `DeclareBaseIT` on real processes.
