# Commit rule

## Problem

A transfer must be final once a majority of the quorum co-signs it, although the operator and any minority of members
may lie. Bitcoin Deposits, the construction that Tarnwell starts from, co-signs in one round and accepts any majority.
Two majorities of five can share exactly one member. If that member and the operator cheat together, each half of the
honest members certifies a different history.

## Options

| option | outcome |
| --- | --- |
| One round, any majority | Forks, as above. The model finds it with one Byzantine member. |
| One round, 4 of 5 signatures | Certificates never conflict. But the operator can hand a certificate to a wallet and to nobody else, and the takeover then sees two forks and cannot tell which one was saved. |
| A fixed set of signers per epoch, as in XPaxos | One crashed signer stops the ledger until the chain appoints another, and a certificate can still be hidden. |
| A majority after a waiting period, as in Sync HotStuff | Safety depends on timing: a partition that outlasts the wait forks the ledger. |
| Quorums of 3f + 1 | Safe, but five members would tolerate one cheater, and the promise is any minority. |
| **Vote, then co-sign** | Chosen. Members exchange votes first. A member co-signs only after it has stored `vote_threshold` votes (3 of 3, 4 of 5, 6 of 7), or has heard every member vote. |

Any two sets of `vote_threshold` members share an honest one, so only one fork gathers co-signatures, and the stored
votes tell a takeover which. The price is one more message delay, and a ledger that pauses when two members are down
(with three members, one).

The unanimous case later became one round: the prevotes of all members are themselves a certificate. The model already
covered it, as the case in which every honest member holds the update and none holds a lock.

## Evidence

`tools/check_commit_rule.py` enumerates a fork tree of depth 2 for one epoch, without rotation, disk loss or timing. It
takes about 70 s. The rule holds for 3, 5 and 7 members. With 5 members, both weakened commit rules fail:

| variant | counterexample |
| --- | --- |
| co-sign after 3 votes | two conflicting updates are saved, with 1 Byzantine member |
| co-sign without storing the votes | a saved update is lost, with no Byzantine member |

Only the first option was checked by the model. The other rejections are reasoned. Related designs: XFT for the fault
model, and Vertical Paxos for reconfiguration by an outside authority.
