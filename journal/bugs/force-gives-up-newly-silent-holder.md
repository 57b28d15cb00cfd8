# `declare-lost --force` gives up a holder that fell silent after the preview

**Status:** fixed

A tester saw it on real processes: the run without `--force` named one silent holder, and the forced run also gave up an intact node that was restarting. The forced run named that node, but had applied by then.

**Cause.** Each run searches anew, and `--force` accepted whatever that search found. Such a node's updates are kept only if it answers within half a block of the recovery's start.

**Fix.** A declaration with a risk applies only if `--without` names every node that does not answer. At first [the ids counted too](declared-id-gives-up-its-copy.md). [`declare-base`](declared-holder-is-given-up-again.md) has the same rule.

| Rejected | Why |
| --- | --- |
| Name only the participants | A salvage can bring the last copy to any node, and restarts that node |
| Apply it, and await the unnamed nodes | The ledger would stall after a command that succeeded |
| Also without a risk | A majority then holds every commit, and scripts that need no `--force` would break |

**Cost.** A script that forces a declaration while another node is down needs `--without`. Retired operators stay in that list.

**Tests.** `OfferedUpdatesTest.forceGivesUpNoHolderThatThePreviewDidNotName`, and `DeclareBaseIT` on real processes.
