# A member gains a quiet ledger's lead by forwarding requests

**Status:** open

## How it shows

A leader [yields](../unreachable-leader.md) when nearly all of its requests arrive forwarded, and picks the member that claims the most spare cores. One member can produce that signal alone,
with 16 valid requests in 4 s and at least four times the direct submissions. It then has a dishonest leader's powers: [false overload](j30-false-overload.md), and [split heads](j32-leader-splits-heads.md).
Before this rule, a claim of capacity counted only when the leader had a lasting queue, was far away, lacked history, stopped or failed.

The operator returns after 2 minutes, and the member can repeat the forwards at once. In the simulator, with 8 forwards/s, it led for 76% of 5 minutes. The operator kept its ledger, and nobody accused it.

## Why it is not fixed

| option | verdict |
| --- | --- |
| Require forwards from a majority of the members | A client can escalate to every member, which costs it no more fees |
| Ignore claimed capacity | Each honest successor gets the same signal and yields in turn, until the dishonest member leads |
| A shorter backoff | The member repeats the signal, and an operator that is really unreachable takes the lead back more often |

None was built. The leader lacks evidence that a wallet tried to reach it. Members that probe its client address would supply some, but not for a fault that affects only the wallets' routes.

## Test

`UnreachableLeaderTest.memberGainsNoLeadThroughForwardedRequests` is marked as expected to fail, for forwards from one member and from all.
