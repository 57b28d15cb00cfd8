# A base that is lowered beside a frozen peer diverges their channel

**Status:** open

Most of it is fixed; two cases remain.

**Found by** `simulate --runbook`, seeds 51001511 and 52002825 on `5360747e`. It was not tried on real processes.

**How it shows.** Ledgers 0 and 2 lose most of their disks, and both lack their bases. `declare-base` lowers ledger 0 to an abandoned branch, whose debits reuse sequence numbers that ledger 2's base has processed. In the first seed a holder of that base then returns. Both ledgers log `channel_diverged`, and the repair never ends. A recovery could keep such a branch too.

**Cause.** `ChannelCheck` drops a branch if a majority of the peer's members shows a conflicting message. Members answered from restored or empty disks, which counted against the conflict. So did the members that the administrator had given up, and below a lost base any that were silent for 3 blocks.

**Fix.** A member answers only if it holds its epoch's base and has not lost its state, so a selection waits for the peer's recovery. `declare-base` refuses until the missing members answer or are in `--without`. Those end the wait only if no other member is missing or shows a conflict.
Two ledgers must not wait for each other. So a selection that waits for a peer answers provisionally, from the updates that it has validated, and so does one that has used such an answer.

**Cost.** A ledger with unproven cross-ledger updates resumes after those peers. The administrator must recover them first.

**What remains.** The peer's only conflicting copies are on nodes in `--without`, they return before the peer's own declaration, and either:

- they include all its members, so nobody was left to wait for; or
- the peer answered provisionally, because its own unproven updates awaited a ledger.

| Not built | Why |
| --- | --- |
| Wait for the peer in every case | Two ledgers deadlock, and a dead ledger stalls its peers |
| Drop an update that no peer has compared | It may hold a completed payment, on a running node |
| One declaration for several ledgers | It ends only the second case |
| A repair that renumbers the kept branch's messages | It ends both, and is the real fix. It must also undo that branch's decisions about credits, and there was no time for it |

**Tests.** In `OfferedUpdatesTest`: `selectionAwaitsAPeerLedgerThatHasLostItsDisksToo`, `selectionAwaitsThePeersRecoveryIfItsOnlyRunningMemberShowsAConflict` and `selectionsThatAwaitEachOtherBothEnd`. `peerLedgerThatTheAdministratorGivesUpReturnsToAConsistentChannel` shows the first remaining case, and is marked as expected to fail.
`RunbookSeedsTest` runs seed 51001511, which must pass. Later changes have altered its schedule, so only the scripted tests are sure to reach the bug.
