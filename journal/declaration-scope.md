# Declaring members lost to one ledger

## Problem

Four of 6,000 random seeds ended with a ledger frozen for good. Two of its five members had lost their state, and too many witnesses had too, so the freeze rightly waited for a declaration.
Declaring those two was safe for that ledger. But a declaration covered every ledger, and another quorum with the same operators would have kept too few members, so the chain refused it.
The administrator could only leave a healthy ledger frozen, or use `--force` and risk the other ledger's payments.

Each failure was on ledger 9, which first suggested an off-by-one error. In the two seeds that were traced, the refusal named another ledger.

## Options

| option | judgment |
| --- | --- |
| Apply a declaration to every ledger that it does not put at risk | An operator that is gone for good loses all its seats at once, so a partial effect needs state per seat. The command's effect would also depend on its timing |
| Excuse the wait in the simulator | The outage would remain |
| **`declare-lost --ledger ID`** | One optional field. It reuses the rule for members that lost only their data: the frozen epoch stops waiting, and nothing else changes |

It excludes `--withheld`, because a conviction is never local. A dead member that is declared this way loses its seat by the ordinary removal of a non-reporter.

## Result

On `03c7b432` with this change, seeds 22003989, 22004336, 22005372 and 22005729 pass. The simulated administrator tries the declaration for all ledgers first, and then the one for the waiting ledger.

`DeclareLostIT.ledgerWaitsForAMissingMemberUntilItIsDeclaredLost` also runs the option on real processes.
