# A flood of splits starves the transfers to a limited destination

**Status:** fixed. It was in no release.

**Found by** a review of the change that let a split borrow a second destination's rate, and reproduced in the simulator.

**How it showed.** A source had rates of 40 and 13 debits a second towards two ledgers. One client flooded it with splits to both, and all 5 transfers of another client to the slower one were refused.

**Cause.** The splits waited at the faster destination, and borrowed the slower one's tokens as fast as they came. Its own waiters need a whole token.

**Fix.** A bucket with waiters lends again only after it has released one of them. A split of many rows still takes more than one waiter's turn.

**Test.** `ChannelRateTest.floodOfSplitsStarvesNoTransferToTheSlowerDestination` fails without it.
