# Recovery of the chain

Format 4 replaced most of this with [a journal](block-journal.md).

## Problem

A chain that started from an older copy signed new blocks at old heights, and nodes applied them without comparing parents. A
deposit of 1,000,000 was then in the wallet and in the account. It was missed because the fault model exempts the chain, so the
simulator crashed it but never rolled it back, while the documents advised restoring it from a copy.

## Options

| Option | Why not |
| --- | --- |
| A high-water mark beside the key | It is lost or restored together with everything else. |
| Wait for a majority of the nodes at every start | The newest block can be on a minority, and an ordinary restart would depend on the nodes. |
| Publish a block only once a majority has stored it | Exact, but it makes the chain a consensus protocol. |
| A marker written by the restore command | `cp` and `rsync` do not write it. |
| **Always ask the nodes; wait for all of them if the files are not the ones that the chain last used** | Chosen. |

A copy is recognized by the inode numbers of two files and the change time of one, which no user can set. A false alarm only makes
the chain wait. An empty directory cannot tell a new network from a lost one, so the writer of the genesis leaves a marker, and
the same marker is the override for a node that is gone for good.

The chain asks, instead of waiting for the nodes' polls, because a refused connection is an immediate answer. A node's height counts
only with a signed block behind it, so a lie cannot stop an ordinary start. Nodes now sync each block and keep 8,640 instead of 128.

Asking at every start also covers a rollback of the whole disk, if one node is reachable. If none is, the nodes' parent check stops
them from following the new branch.

## Health over the same connections

The overview needs every ledger's health, and a node needs to know whether clients can reach it. Nodes could push signed reports and
probe their own addresses, but a probe from inside passes a closed firewall and fails behind a NAT without hairpinning. One poll from
the chain answers both questions and needs no new signed message.

The comparison of inodes was later replaced; see bug-j10-chain-rollback.md.
