# A debit on a diverged channel is lost if the source has no notice yet

**Status:** open.

**Found by** the developer of [the fix](bug-voided-message-swallows-payments.md) that closes such a channel, in the simulator.

**How it shows.** A freeze voids a message that its destination has processed. The source resumes and commits a debit to that destination before a majority of the destination's members has notified it. That payment is neither credited nor refunded.

**Cause.** Only the destination knows of the voided message, and the source does not wait for its word. The same holds in these cases. An independent tester showed the first on real processes, with one restarted member; the others were not run.

- The source's node has just restarted, or has had no notice for 30 blocks. It keeps notices only in memory.
- A participant of the source, or most members of the destination, run 0.3.0; or a dishonest member of the source escalates the debit.
- The base lies on another branch, above the certificate's height. The chain's records then do not show the certificate void.

**Why it stays open.** The source would have to confirm each channel's head after every freeze, before its first debit. Nodes of 0.3.0 give no such answer, and time ran out to build and test that wait.

**Test.** `DivergedChannelTest.debitBeforeTheFirstNoticeIsCreditedOrRefunded` is marked as expected to fail.
