# When a former participant deletes a ledger

## Problem

A node kept every ledger that it had left, so its disk grew with every redraw ([bug-j42-unbounded-growth.md](bugs/j42-unbounded-growth.md)).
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

**The pass.** `HistoryPass` reads every update from the genesis to the height that was certified when it started, on a background thread and past the node's cache of
archive groups. It checks the hash chain, each body's hash and each results root. It verifies a certificate at most every 64 updates, and 256 updates without a valid one are a defect.
A damaged group goes to `UpdateRepair`, as one that a client met. A pass that met damage confirms nothing, even after the repair: the next one does.

`HistoryScrubber` starts its passes 100 blocks apart, and pauses 200 times as long as it works. Its position is stored, because a pass over a large ledger outlasts a process.

**What a statement rests on.** At first it was the scrubber's last pass, and that could lose the history. The pass could be weeks old, and only damage that a wallet or an audit had met withdrew it.
A former participant that was started to repair every member's copy would delete its own instead. Each reader that hid damage had needed its own patch.

| Option | Verdict |
| --- | --- |
| Report damage from each reader | Misses the next reader, and all unread damage. Rejected. |
| A maximum age for the scrubber's pass | A pass over a terabyte lasts over a month, so any fixed age is too long for a small ledger or too short for a large one. Rejected. |
| One pass per poll, which waits for it | The first member's statement ages while the last member reads, or backfills. Rejected. |
| Passes on request, without a gap while requests arrive | Chosen. |

`HistoryConfirmer` starts its own pass, with pauses of 15 times its work, when a request arrives. A pass of under half a block answers the requests that it has, and nothing later.
A longer one is followed at once by the next, during which the member answers. So every row was read during this poll, or at most about two passes ago, and a shorter bound needs only a faster pass.
Nothing of it is stored: a restart, or 30 blocks without a request, discards it. The store counts each ledger's reads that met damage, through whatever view, and a statement needs an unchanged count.

The simulator had hidden all this: its disk returned a damaged row to every reader except `readUnlessDamaged`. It now omits the row from a tolerant view, and ends the process at any other read, as the server does.

**The poll.** Once per block, `LedgerPurger` asks the members with a new nonce, and deletes in the event that brings the last needed statement. Nothing
is remembered between polls, so no statement is older than a block. Collecting statements first and asking again would add a round and no assurance.

The request names a height above the former's own head, which the pass must cover.
The statement also names the member's update at the former's certified height. If it differs, a declared loss has voided what the former holds, and it keeps its copy.

A member reads only for an operator that once took part in the ledger, and whose update it holds. Such an operator can keep a sixteenth of a background thread busy.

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
- A pass reads through the kernel's page cache, which can hide a bad sector under data that was used recently. Direct I/O is not available on every file system.
- A copy with a long run of missing certificates never confirms, and nothing fetches them.
