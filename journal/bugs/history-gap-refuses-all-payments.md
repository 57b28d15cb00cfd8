# A gap in every copy of the history locks a ledger's money

**Status:** fixed for plain payments and withdrawals, after a wait of up to a day. [Derived ids](history-gap-refuses-derived-ids.md) stay refused.

## How it showed

An independent tester of the operator's tools damaged one old update on each member and wiped the operator. No backfill could finish. Every payment and
withdrawal then timed out, and the ledger reported `serving`. That the intact copies were not used is [another bug](one-bad-byte-per-node-loses-history.md).

## Cause

The fix of [J5](j5-repeated-id.md) refuses a new request while the missing history may hold its id. With a permanent gap that was every id, for good.
A gap that an earlier release had left would have had that effect after the upgrade.

## Fix

- A version 7 id states when it was created, and every client of the project makes such ids for plain payments and withdrawals. A node that backfills admits one that was created more than a day
  after its gap ended. It refuses one that is over a day in the future.
- A ledger is `degraded` while no running participant holds its whole history.

| option | verdict |
| --- | --- |
| Admit every id after a timeout | Pays an id of the gap twice, also while a late node still holds the history. |
| A margin of minutes | A client whose clock is in the wrong time zone could repeat an id of the gap. |
| Track completeness per wallet | Helps no wallet that is older than the gap. |

## Test

`ForgottenIdTest.permanentGapRefusesOnlyTheIdsThatItMayHold`. Before the fix its last withdrawal was never decided.

## Cost

After a permanent loss of recent history, requests wait for up to a day. Ids without a time stay refused.
An id that was first used on a client whose clock was over a day ahead can apply again while every honest participant lacks it.
