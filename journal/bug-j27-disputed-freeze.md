# One dead and one diverged member freeze a ledger for over 30 blocks

**Status:** open

## How it shows

[Runs on 400 machines](failover-measurements.md) found it, and `workloads/outage/disputed-freeze.json` shows it on a starved machine. In the script, the operator sends update X to member 3 alone and is killed.
Member 3 misses the view change, and members 1, 2 and 4 append Y at that height. Member 5 dies, Y lacks its fourth vote, and the ledger freezes. The report window stays open for `dispute_blocks`.
A dead member alone costs nothing, and two cost about 5 blocks.

## Why it is not fixed

The chain sees three reports of Y, one of X, and none from member 5. It sees the same if members 1 and 2 lie, voted for X with members 3 and 5, and co-signed it with member 5, which is honest and slow.
Then X is a completed payment, and only the report of member 5 proves that. The quorum has an honest majority in both runs. Closing the window sooner would trade a saved payment for availability, so it waits.
`tools/check_report_windows.py` enumerates these cases.

Member 3 could omit X from its report if it had only prevoted for it. But a member votes for any update that stays uncommitted for 3 ticks, which is how members commit without their leader.

The [fix of J26](bug-j26-view-without-slow-member.md) makes one way to diverge rarer. A network that prefers availability can lower `dispute_blocks`.

## Test

`DisputedFreezeTest.freezeEndsInSevenBlocksDespiteADivergedMember` is marked as expected to fail. It also checks that the ledger resumes after the window.
