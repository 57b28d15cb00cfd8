# Which limit caps one channel

No limit of the state machine should bind below 100,000 transfers/s on one channel. At a 40 ms round trip, a `MAX_CHANNEL_BACKLOG` of 16,384 bound at 80,000/s. Format 4 has [24,576](#decision).

## Measurement

A throwaway simulator script on `f17e1c7e` offered transfers from one ledger to another, without return traffic, for 1.5 to 2.5 s, and ignored the first 0.5 s.
Quorums had 3 members, links a constant latency, syncs 1 ms, and computing took no time. So these are upper bounds. Each row is one deterministic run.

| Backlog limit | Change | Offered/s | Committed/s | Largest update |
| --- | --- | --- | --- | --- |
| 16,384 | | 70,000 | 70,035 | 980 |
| **16,384** | | 100,000 | **78,852** | 1,400 |
| 16,384 | Acknowledge at 512 owed messages, not 2,048 | 100,000 | 80,810 | 1,400 |
| 16,384 | Acknowledge in every update | 100,000 | 82,020 | 1,400 |
| 16,384 | Echoes take no time | 100,000 | 100,050 | 1,300 |
| 16,384 | 60 ms round trip | 100,000 | 56,494 | 2,100 |
| 32,768 | | 100,000; 200,000 | 100,050; 164,504 | 1,400; 2,800 |
| 32,768 | 60 ms round trip | 100,000 | 100,550 | 2,100 |
| 65,536 | | 160,000 | 160,000 | 2,240 |
| 262,144 | | 240,000 | 238,080 | 4,096 |

The other requests were refused with `DESTINATION_UNAVAILABLE`.

A credit counts from its debit's execution until its acknowledgement's: two commits of three trips, two pushes, and two waits for an update. That cycle is 200 ms, and the rate is the limit over the cycle.
Earlier acknowledgements therefore gain almost nothing. Execution, pacing under load and the locked path add to it: at 330 ms, 16,384 allows 50,000/s and 32,768 allows 100,000/s.

**`MAX_UPDATE_ENTRIES` need not change.** 12 updates in flight allow 49,152 requests per commit latency, and a delivery is one entry.
`CommitWindow.MAX_SIZE` binds first: 12,288 items, or 100,000/s at a commit latency of 123 ms. It is the leader's policy, so it can grow without a format change.

## What raising the backlog entails

This is read from the code. Sizes are `EntryChecks`' estimates: at most 288 bytes per credit, and 32 per other message or hash. An honest outbox has at most 4 messages per unit of backlog, one of them a credit.

| Backlog | Longest outbox | As messages | As hashes |
| --- | --- | --- | --- |
| 16,384 | 65,536 | 6.29 MB | 2.10 MB |
| 32,768 | 131,072 | 12.58 MB | 4.19 MB |
| 65,536 | 262,144 | 25.17 MB | 8.39 MB |

1. **The bound of a delivery, 8.26 MB, is the obstacle.** `EntryChecks.isBounded` leaves that much of `MAX_ENTRY_BYTES` after the largest requests and rows. A source sends all messages up to its proven head,
   and `Ledger.isDeliverable` refuses a delivery above the bound. Changing only the constant would thus stop a channel for good once 28,700 credits with full memos and terms are waiting. The runs above had empty memos.
2. **For 32,768, raise `MAX_ENTRY_BYTES` from 12 to 17 MiB,** less the nonces' 128 KiB. The bound is then 13.5 MB, and one delivery still drains an outbox. Check every user of that size: pages, storage and `isMostlyFull`, which excuses a leader at half of it.
   The alternative is to let a source send a prefix and hashes. That changes what members hold and time, and cannot reach 65,536, whose hashes alone exceed the bound.
3. **Frames.** A delivery or an update of 17 MiB fits `MAX_PEER_FRAME_BYTES`, 32 MiB, and its messages fit `MAX_PEER_FRAME_ITEMS`. 65,536 would need updates of 29 MiB, which leaves a frame little room.
4. **`MAX_UPDATE_MESSAGES` doubles,** since it is 4 times the backlog. It also ends the answers to a hostile source, in `AcknowledgementPolicy.canAnswer`. So the memory that such a source can pin doubles,
   as does the longest execution of one update, which must stay below the failover timeout on a small member.
5. **Replay.** `RequestRules.isBacklogFull` and `UpdateBuilder`'s limits only refuse, so old updates stay valid under larger values. But old evidence of an invalid update would then pass, so select them by the state's format, as for the replay window.
   `canAnswer` decides whether a refund is sent, and thus changes hashes: it **must** keep 65,536 for the earlier formats. Once format 4 is released, this takes a further format.
6. **Derived values.** Keep `URGENT_OWED_MESSAGES` at 2,048. `DeliveryChecks.MAX_WAITING_ITEMS` and `Ledger.checkEscalation` follow the constant. Review `MessageFetch.MAX_LOW_DISK_MESSAGES`.
   The simulator's coalition and the scenarios that fill a backlog double their work, and `docs/ledger.md` and `docs/protocol.md` state the limits.

## Decision

The same experiment on `LatencyNetwork`, after the direct prevotes:

| Backlog limit | Committed/s of 100,000 | Committed/s of 130,000 |
| --- | --- | --- |
| 16,384 | 77,902 | 83,064 |
| **24,576** | 100,000 | 130,000 |

Format 4 has 24,576 credits, 98,304 messages per update and bodies of 14 MiB. The earlier formats keep all three of their limits.
32,768 with 17 MiB would leave more room on real machines, where the cycle is longer than 200 ms. But it would double the longest update that a hostile
source can force on a one-core member, and no workload has a channel above 40,000/s. At a cycle of 330 ms, the new limit binds at 74,000/s.
