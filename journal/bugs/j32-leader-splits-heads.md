# A dishonest leader forces a freeze that blames nobody (J32)

**Status:** open. It is a cost of the design.

**How it shows.** The design of [failover](../failover.md) found it. The operator crashes when its last proposal has reached two members of five. A dishonest member leads next, starts its view without that update,
and proposes another of the same height to the other two. Neither update can get four votes, so the ledger stalls and freezes. Nothing stale is committed or paid.

**Why it stays.** Evidence is two signatures of one key, and here two keys have signed. An honest leader also starts a view without an update that only a minority holds. To tell them apart, members would have to sign
their suffixes, and each view would have to carry a vote threshold of them. That is another view change protocol. A second contested stall in 100 blocks redraws the whole quorum.

**Test.** `UnpenalizedFaultTest.leaderThatSplitsTheMembersCausesNoFreezeOrIsConvicted` is marked as expected to fail.
