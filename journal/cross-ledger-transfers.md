# Cross-ledger transfers

## Problem

A transfer between two ledgers must end with both debit and credit or with neither, even while either ledger is being
taken over, and the recipient may be offline for a month.

## Options

**A courier with two hash locks**, as in Bitcoin Deposits. The ledgers need not know of each other. But the recipient
must be online to reveal the preimage, and the locks rely on timeouts. From that project's documents we infer a takeover
of about 170 blocks against a margin of 144 between the two locks, so one side can time out while the other has paid.
We did not run it. A longer margin only moves the limit, since a takeover has no upper bound.

**Certified messages on ordered channels** (chosen). The source saves the debit and queues a numbered message. The
destination checks the source quorum's certificate, handles each message once and in order, and either credits or queues
a refund. Only the destination decides and nothing expires, so no delay splits a transfer. The channel is replicated
state on both sides and survives a takeover. Credits driven by certificates come from FastPay, and ordered channels from
Cosmos IBC.

## Cost

Money sent to a frozen ledger waits until that ledger resumes; the sender cannot take it back. Each ledger trusts the
quorums of the ledgers that pay it, and must follow the chain to know them. The choice is reasoned, not benchmarked.
