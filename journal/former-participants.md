# When a former participant deletes a ledger

## Problem

A node kept every ledger that it had left, so its disk grew with every redraw ([bug-j42-unbounded-growth.md](bug-j42-unbounded-growth.md)).
That copy was also a safeguard: backfills ask former members when the current ones have damaged or lost theirs. And a member found damage
in its archive only when a client or a peer read that update, so its word that it had the history meant little.

## Options

| Delete when | Verdict |
| --- | --- |
| A majority's heartbeats show no gap | No member has read its copy back. Rejected. |
| A fixed time has passed | A backfill can pause for ever on a full disk. Rejected. |
| Members answer random challenges | A sample misses one bad group, and a member can fetch the answer from a peer. Not built. |
| A vote threshold has reread its whole copy, and signs that for a fresh nonce | Chosen. With 3, 5 and 7 members, 2, 2 and 3 of the signers are honest. |

## Design

**The pass.** `HistoryScrubber` reads every update from the genesis to the height that was certified when it started. It checks the hash chain,
each body's hash and each results root. It verifies a certificate at most every 64 updates, and 256 updates without a valid one are a defect.
A damaged group goes to `UpdateRepair`, as one that a client met. A pass that met damage confirms nothing, even after the repair: the next one does.
Damage that a wallet or an audit meets after a pass invalidates it too, or a former participant that is started to repair the history would delete its copy.
Damage that nobody has read since the pass does not delay the deletion.

Passes start 100 blocks apart, and pause 200 times as long as they work, or 15 times while a former participant waits. The position is stored, because a pass over
a large ledger outlasts a process. It lives in the store that it describes, so a lost disk loses it too. The rate of a pass was not measured.

**The poll.** Once per block, `LedgerPurger` asks the members with a new nonce, and deletes in the event that brings the last needed statement. Nothing
is remembered between polls, so no statement is older than a block. Collecting statements first and asking again would add a round and no assurance.

The request names a height above the former's own head. A pass through that height began after the former had left, so heights replace a timestamp.
The statement also names the member's update at the former's certified height. If it differs, a declared loss has voided what the former holds, and it keeps its copy.

Any operator can ask, so a member starts an early pass at most once per epoch.

| What may still need the copy | Rule |
| --- | --- |
| A freeze, whose base only a former participant may hold | No poll while the current epoch is not active |
| A late conviction | No poll until 30 blocks after the node's last epoch, when the chain stops accepting its certificates and verdicts |
| A witness's locks and fences, signing state, voided updates | Not in `Table.LEDGER_TABLES`, so never deleted |
| A new seat on the same ledger | The replica opens once the deletion has ended, and starts as any newcomer |

**The deletion.** One event removes the log's state and the snapshot's manifest, and writes a marker. The flusher then deletes the key ranges and the marker in one batch, and
unlinks the ledger's archive files. A restart repeats it while the marker exists. Deleting row by row would have taken millions of writes, and freed no file.

## Costs

- Archive files now belong to one ledger, so a flush syncs one file per active ledger instead of one.
- The files of format 3 hold all ledgers and are not converted, so their space does not return.
- After the deletion, the history survives only as long as one participant's disk or backup does.
- A copy with a long run of missing certificates never confirms, and nothing fetches them.
