# One dead and one diverged member freeze a ledger for over 30 blocks

**Status:** fixed by echoes and [endorsed bases](../member-selected-bases.md). The sections below describe the earlier protocol.

## How it shows

[Runs on 400 machines](../failover-measurements.md) found it, and `workloads/outage/disputed-freeze.json` shows it on a starved machine. In the script, the operator sends update X to member 3 alone and is killed.
Member 3 misses the view change, and members 1, 2 and 4 append Y at that height. Member 5 dies, Y lacks its fourth vote, and the ledger freezes. The report window stays open for `dispute_blocks`.
A dead member alone costs nothing, and two cost about 5 blocks.

## What is fixed

A member need not fork to dispute the base. It is enough that it holds one more update than the others report. They fetch longer heads first, but had only half a tick, so a slow link or disk sufficed.
A member now postpones its report for up to the progress timeout while one member is silent and too many others show longer logs. It reports at once when it knows of a majority of reports or of
a frozen epoch, so it is never later for the window than before. `DisputedFreezeTest.reportsWaitForTheUpdatesOfASlowMember` failed before that change.

The cost is a freeze that lasts up to a block longer, if one member is silent and another claims updates that it does not serve.

A scan of 1,000 scripts killed the operator and a member, and slowed another member by 1 to 25 s or paused it, for up to 4 blocks. In half of them the operator's last update reached only one member.
These ledgers were still frozen after 12 blocks:

| The slow member has | Before | After |
| --- | --- | --- |
| A slow disk | 72 | 25 |
| Slow outgoing links | 93 | 69 |
| A pause | 108 | 108 |

A holder that is silent while the others report still disputes the base when it returns.

## Why the rest is not fixed

The chain sees three reports of Y, one of X, and none from member 5. It sees the same if members 1 and 2 lie, voted for X with members 3 and 5, and co-signed it with member 5, which is honest and slow.
Then X is a completed payment, and only the report of member 5 proves that. The quorum has an honest majority in both runs. Closing the window sooner would trade a saved payment for availability, so it waits.
`tools/check_report_windows.py` enumerates these cases.

Member 3 could omit X from its report if it had only prevoted for it, and a majority of intact reports omits it. That would help a paused holder, and no running one, which votes for any update that stays
uncommitted for 3 ticks. It changes what a member signs, and the store does not record which of the two it has sent. It was not built.

The [fix of J26](j26-view-without-slow-member.md) makes one way to diverge rarer. A network that prefers availability can lower `dispute_blocks`.

## Fix

Member 3 has no echoes for X, so it never prevotes or reports it. A commit of X on the locked path would have reached a reporter or the witnesses. The postponement of reports is deleted.

## Test

`DisputedFreezeTest.freezeEndsInSevenBlocksDespiteADivergedMember`.
