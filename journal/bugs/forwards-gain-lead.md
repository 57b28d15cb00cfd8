# A member gains a quiet ledger's lead by forwarding requests

**Status:** fixed for a member's own forwards and for claimed capacity. Its turn among the reachable members remains, and is argued below to be unavoidable. That argument awaits an independent review.

## How it showed

A leader [yielded](../unreachable-leader.md) when nearly all of its requests arrived forwarded, and picked the member that claimed the most spare cores. One member could produce that signal alone,
with 16 valid requests in 4 s. It then had a dishonest leader's powers: [false overload](j30-false-overload.md), and [split heads](j32-leader-splits-heads.md). In the simulator it led for 76% of 5 minutes.

## Fix

Each of these had been rejected alone, and they work only together:

| rule | what it stops |
| --- | --- |
| A majority of the members must have forwarded | A member's own forwards |
| The successor is the forwarder that led least recently | A claim of capacity, and the same member after each backoff |
| A node that wallets called as a follower does not yield for 2 minutes | Honest successors that pass the lead on |

## What remains

A dishonest member can act as a wallet, and escalate to a majority that includes it. It then leads for one backoff in three, with a quorum of 5. Two such members lead for two in three, and one member of 3 for one in two.

Take a run in which wallets reach only members 3, 4 and 5, and one in which a client calls only those. Every honest node receives the same messages in both, also if the members probe the leader.
The first run needs a yield to one of the three, and no node knows which of them is dishonest. So any rule that yields gives some dishonest member the lead, and taking turns minimizes the worst share.
Only a design without the yield avoids it, in which members relay unlimited requests and clients escalate without delay. Released clients do not.

## Tests

`UnreachableLeaderTest.memberGainsNoLeadThroughForwardedRequests` was an expected failure, for forwards from one member and from all.
`memberThatChoosesTheForwardersLeadsOnlyInItsTurn` requires a share of at most a third. Its check that the member never leads is expected to fail.
