# A ledger stalls for good if every copy of a freeze's base is lost

**Status:** open.

## How it shows

A developer's random seeds with a majority of wiped disks showed it. Two of 3 members report updates that the third lacks, and that are therefore
uncommitted. The chain makes them the base. Every node that holds them then loses its disk before another has fetched them. Each later epoch starts from
that base, which nobody can reach, although the third member holds every completed payment.

## Why it stays open

The chain must keep what a majority reports, because it may be committed on the unanimous path. Going back later would change an epoch's recorded end,
on which every proof relies, and would need evidence that no copy exists, which a late node refutes. No fix was attempted.

## Test

`LostStateScenariosTest.ledgerResumesAfterTheLossOfItsUncommittedBase` is marked as expected to fail.
