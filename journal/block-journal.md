# A block is final once it is in a journal

## Problem

A block was final once it was in `data/`, which administrators back up, restore and move. [The recovery](chain-recovery.md) guessed from untrusted nodes whether that had happened, and a runbook
repaired the forks that it missed. Each fix added a mechanism: fencing tokens, signed answers, replaced stores as sources, branch comparison, truncated views. Seven known issues were left, five of them among the six worst.
The repair could not be completed: no rule keeps both the payments that followed a discarded deposit and the money supply.

## Options

| Option | Result |
| --- | --- |
| More patches | The last rounds each opened about as many issues as they closed. |
| Publish a block only after most nodes have stored it | It makes the chain a consensus protocol among untrusted parties, and fails once most are skipped. |
| A lease or a leader election between chain processes | A paused process outlives its lease, so the write needs a compare-and-swap anyway. |
| Write each height if it is absent | It forks after a trim: `tools/check_block_journal.py`, `not compares_tip`. |
| **A compare-and-swap of the tip, before the signature leaves the process** | Chosen. No fork in the model, with two processes, restores, delayed and repeated appends, and trims. |

The journal holds the block under a signature of another domain. With the block's own signature, the body of a refused append would be a valid second block.
Ed25519 is deterministic, so a replay signs the same bytes again.

## Files

The design had one file. That cannot be trimmed while it is open, and every start would scan all of it, so it became segments of 8 MiB. A frame's header has its own checksum:
otherwise a damaged length looks like a torn append, and dropping a signed block is a fork. Damage is never truncated away, because a restart would then forget it.
A deleted lock file admits a second process, so each append checks that the lock is still the file at that path.

## etcd

| Client | Result |
| --- | --- |
| jetcd | Not tried. It brings gRPC, Vert.x and their Netty for three calls. |
| **The JSON gateway, with the JDK's HTTP client** | Chosen, about 170 lines. With `--config-file`, the gateway must be enabled explicitly, and the member's certificate must also be a client's. |

The design exits after any failed append. That makes every election of etcd a restart of the chain, so a request is repeated on the other members for 20 s. A repeat whose first attempt succeeded is refused,
and then accepts only a tip with its own hash; the model forks if it compares heights. Raising `max-request-bytes` would only move the limit, and fails on somebody else's etcd, so a record above 1 MiB is split.
Trimming is a command that verifies a backup first. An automatic trim by age would silently make a replacement depend on a backup that may not exist.

In one run on loopback, with etcd 3.4.23 and the files from `genesis`, pausing each member in turn delayed one block by 3.1 to 3.2 s, which is the timeout of an attempt.
At a quota of 4 MB the chain exited with code 70; the trim worked under etcd's alarm, and the chain resumed after `compact`, `defrag` and `alarm disarm`.

## Where the design was changed

- **Every start asks the nodes.** The design skipped that when the tip marker matches. But after a restore on a second host, which seeds a second file journal, the first host's marker still matches, and it would fork at once.
  It now waits for half of the participants, as before, and for all once one of them shows a later block. With etcd the wait only confirms the clock and covers a restored etcd snapshot.
- **A store above the journal's tip is not refused.** An administrator could only answer that refusal by deleting the journal, which leads to the same wait for every participant. Only different blocks at one height are refused.
- **Seeding waits for 2 block intervals without a new block.** A backup restored on a second host gets a second file journal. If the first host still ran, the second caught up between two blocks and forked.
- **Seeding writes only the newest block.** A long history would exceed etcd's quota. An older backup gets the gap from the nodes.

## What remains

The journal must survive. The chain forks if its journal is lost, rolled back or duplicated, *and* no awaited node shows the later blocks. That takes a false `skip-wait`, or blocks that
reached none of the answering nodes, although nodes relay them to each other. A process that has lost the only record of a block sees the same inputs as one that never signed it, so it must either sign or wait for ever.
The fencing tokens covered one such case that is now open with files, and closed with etcd: a return to a former host's journal while no answering node holds a block of the other host.
A node that the chain cannot dial no longer sends its blocks by itself; with a lost journal it must be skipped.

After a fork, a node that holds the other branch stops, and an update that names another block is neither executed nor convicted. Nothing repairs it.

### Independent check

**Accepted, as outside the brief**, in which the chain stands in for a base layer that keeps its blocks. With a lost journal and a false skip, a fix is also impossible.

A duplicated or rolled-back *file* journal is different: a fix exists, and has a price. Fencing tokens covered the first, and a wait for every participant after each reboot would cover both, but one dead operator would then stop the chain.
The etcd journal covers both without that wait, and the fork also needs blocks that reached no node of the answering majority. The README did not say that the chain can fork; it does now.

One run of each case on real processes, with 4 nodes and 1 s blocks, compared the signature of every height before and after the fault:

| Fault | Result |
| --- | --- |
| The whole host is rolled back while every node is down, and the chain restarts during its wait | No fork |
| The last file is torn, padded with zeros, halved or emptied, or has a flipped bit in its middle or last record; `data/` is old too | No fork |
| The journal is lost, one node is skipped, and the chain is killed during the seeding | No fork; the skip must be repeated |
| The journal's disk is full | Exit code 70 at each start, and no fork once there is space |
| etcd's members return to an older copy of their directories, under a running chain, or with an old host and every node down | No fork |
| 3 of 4 nodes stop, the chain goes on, and its host is rolled back to a snapshot from after their stop. Only those 3 return | **A fork, without `skip-wait`.** This is the limit above |

## Tests

`ChainFinalityContract` runs the triggers of the fork bugs on both journals. `ChainRecoveryTest` covers a lost or rolled-back file journal, and `ChainJournalIT` and `EtcdJournalIT` use real processes.
