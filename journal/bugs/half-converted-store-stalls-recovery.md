# A recovery cannot read a store whose conversion did not finish

**Status:** fixed

**Found by** an independent tester of the fixes, on real processes. It is also the cost of [another fix](interrupted-conversion-hides-updates.md).

**How it shows.** One byte of an older table file of a 0.2 store was flipped, and the other nodes had lost their stores. The conversion met the damage, and the node moved the store aside. All ledgers were still stalled after 70 s.
Renaming the same store before the upgrade recovered the last payment.

**Cause.** Such a store has some updates in the old layout and some in the new one, and the reader of replaced stores knows only a store that is wholly in one.

**Fix.** While a store has the old column family beside the new ones, a read tries the new layout and then the old one, and a scan visits both. The conversion moves each table in key order, so the two ranges do not interleave.
Such a store is then judged like any other: it may have lost a write only if a row, a batch or a log record is unreadable. The tester's script was not run again. A later tester found that [a lost log was not noticed](conversion-hides-lost-log.md).

**Test.** `QuarantinedStoreTest.readsTheRowsOfAHalfConvertedStoreAsAfterItsConversion`, with and without moved rows. It replaces an expected failure.
