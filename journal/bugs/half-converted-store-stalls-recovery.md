# A recovery cannot read a store whose conversion did not finish

**Status:** open. No fix was built, for lack of time.

**Found by** an independent tester of the fixes, on real processes. It is also the cost of [another fix](interrupted-conversion-hides-updates.md).

**How it shows.** One byte of an older table file of a 0.2 store was flipped, and the other nodes had lost their stores. The conversion met the damage, and the node moved the store aside. All ledgers were still stalled after 70 s.
Renaming the same store before the upgrade recovered the last payment.

**Cause.** Such a store has some updates in the old layout and some in the new one, and the reader of replaced stores knows only a store that is wholly in one.

**Option.** Look a row up in the new layout and then in the old one, and scan both. The conversion moves each table in key order, so the two ranges should not interleave.

**Test.** `QuarantinedStoreTest.readsTheRowsOfAHalfConvertedStore`, expected to fail.
