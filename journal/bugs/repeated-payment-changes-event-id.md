# A repeated payment got a second webhook id

**Status:** fixed for entries of format 5.

**Found by** a tester, whose load run delivered 14 credits under two ids.

**How it showed.** After a declared base, a backend that deduplicates by `id` booked each repeated debit and credit twice.

**Cause.** The id was the entry's hash, which covers its time, salt and position.

**Fix.** The id of a debit, credit, refund, deposit or withdrawal derives from the wallet, type, payment id, counterparty, amount and memo. It omits the channel sequence, so a client's own repeat of a void payment keeps the id too.
Earlier entries keep their hashes as ids. The gateway stores nothing and an entry can gain no field, so a salt of format 5 ends with 32 zero bits.

**Rejected without a build.** A cutover in the gateway's directory differs between copies. The height of the chain's upgrade makes each webhook depend on the chain.

**Cost.** A salt has 64 random bits instead of 96, and that of a row's debit 56. Only a wallet's first entry relies on them alone; later ones also hash their secret predecessor.
A gateway of 0.4.0 beside upgraded nodes still delivers hashes, so it must be upgraded with them. A void entry of format 4 gets a new id when it is repeated.

**Test.** `EventIdsTest`.
