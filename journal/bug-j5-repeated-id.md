# An id that is signed again is paid twice (J5)

**Status:** fixed for honest leaders, and for dishonest ones while the honest members hold the history. One case is open.

## How it showed

The documents listed it as not promised. An independent tester of recorded histories then saw 7 ids paid twice among honest nodes,
5 to 8 s after their operator restarted with a wiped disk.

Reproduced on `3faaf69` with 4 operators and 1 s blocks: pay for 73 s, wipe the operator, and post one of the first ids to it with a new
expiry every 100 ms. It led while it backfilled, answered 200, and the recipient gained the amount again.

## Cause

A ledger's state forgets an id after 63 blocks. Only the leader looked further, in its disk index, and it did so even when a snapshot had left
a gap in that index. The members co-signed whatever the state accepted.

## Fix

- A node that backfills admits no request that it cannot find. As leader it still includes what members forward, since they have checked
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
- While no participant holds the whole history, only [provably newer ids](bug-history-gap-refuses-all-payments.md) are admitted. Credits and reads go on.

## What is open

A member that backfills still votes. If such members and dishonest ones are a majority, a dishonest participant can have a repeat committed:
`backfillingMembersCommitNoRepeatOfADishonestLeader`, marked as expected to fail. Both SDKs ask the members before they sign an id again,
so it takes a client that does not.

One rule would close it, and was not built: a member that backfills appends an update with requests only after a majority has voted for it.
The first honest voter then holds the history. But after a redraw of the whole quorum, every payment would wait until a majority had copied
the whole history, and the leader would need to know that, or the stall would cause the next redraw.
