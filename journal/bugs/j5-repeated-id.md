# An id that is signed again is paid twice (J5)

**Status:** fixed

## How it showed

The documents listed it as not promised. An independent tester of recorded histories then saw 7 ids paid twice among honest nodes,
5 to 8 s after their operator restarted with a wiped disk.

Reproduced on `3faaf69` with 4 operators and 1 s blocks: pay for 73 s, wipe the operator, and post one of the first ids to it with a new
expiry every 100 ms. It led while it backfilled, answered 200, and the recipient gained the amount again.

## Cause

A ledger's state forgets an id after 63 blocks. Only the leader looked further, in its disk index, and it did so even when a snapshot had left
a gap in that index. The members co-signed whatever the state accepted.

## Fix

- A node that backfills admits no request that it cannot find. As leader without a seat it still includes what members forward, since they have checked
  their own history, so it is not blamed for censorship.
- Such a node passes the lead to a participant that has the history, and does not ask for it back unless its silence would depose it.
- Every member looks up each request of a proposal in its own index. It does not append an update that repeats a forgotten id until a
  certificate covers it, so the leader is replaced like one that proposes nothing.

| option | verdict |
| --- | --- |
| Convict the proposer, as for a delivery's bad signature | Rejected. A damaged index would cost an honest operator its stake. A wallet could also frame a leader, by having a payment request paid while a request with that lookup id waits in its queue. |
| Make it a rule of the state machine | The state would have to keep every id, and stored updates that hold a repeat would no longer replay. |

## Tests

`ForgottenIdTest`. Before the fix, `membersCommitNoRepeatOfADishonestLeader` (3, 5 and 7 members) and
`backfillingOperatorRefusesARepeatAndPassesTheLead` violated `NoSilentLoss`, and `backfillingOperatorDoesNotKeepTheLead` failed.

## Cost

- One index lookup per request on every member.
- An operator that backfills for longer than 10 blocks must lead for one block in 20. Requests are then served only by escalation.
- While no participant holds the whole history, only [provably newer ids](history-gap-refuses-all-payments.md) are admitted. Credits and reads go on.

## The votes of members that backfill

At first such a member still voted. With a dishonest minority, one of them was enough to put a repeat into a freeze's base, and two of 5 to commit it.

- A member does not append an uncommitted update with an id that its gap may hold until a majority of the members has. That includes an honest one, and the first honest one checked the id.
  The rule also holds in a freeze. Members send their prevotes to one that backfills, so the unanimous path stays open.
- A leader proposes a request only if a running majority holds the history, or if its own gap provably lacks the id. Members apply the same test before they forward and time one. So a backfill causes no freeze.
- A leader with a seat proposes no forwarded id that it cannot check, because it votes for its own proposals.
- A handover waits up to 10 blocks for a majority of the next members to hold the history.
- While any member lacks history, an omitted request changes the leader but is no censorship. Otherwise two members could deny their history to the leader alone, and depose it with one honest accusation.

| option | verdict |
| --- | --- |
| Decide the vote only by whether the id is provably newer | A new gap ends now, so no id passes until a day of history is copied. One newcomer would stop a quorum of 3. It is kept for permanent gaps. |
| Count the operator as a holder | It may be dishonest together with a minority. |
| State in the heartbeat where the gap ends | It would shorten the wait to the copy of one day. Nodes of 0.3.0 cannot decode such a heartbeat. |

Tests: `ForgottenIdTest.backfillingMembersCommitNoRepeatOfADishonestLeader`, `backfillingMemberProposesNoForwardedRepeat`, and `BackfillingMembersTest`. Each rule has a test that fails without it, and 1,500 simulator seeds passed.

A commit takes one more trip and sync while a member backfills, and [payments wait while a majority does](payments-wait-for-backfilling-majority.md).

One exception lies outside the [fault model](../../docs/protocol.md#fault-model) of a freeze. A member that lost its disk in the frozen epoch, and hears no participant with the whole history, recovers updates unchecked.
They may have committed with its lost vote, and it would otherwise wait for ever.
