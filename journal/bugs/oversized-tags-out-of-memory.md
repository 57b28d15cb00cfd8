# One address without a wallet ended a node with `OutOfMemoryError`

**Status:** fixed

**How it showed.** A tester's script `oversized-tags-out-of-memory` repeated a waiting split with a `tags` field of 1,000,000 bytes. A member with a heap of 1 GiB exited after about 1,050 calls.

**Cause.** A pending call stays on the heap until its answer, and `CallAdmission` counted calls, whatever their size. Valid splits of 256 rows and `GetAbsence` with 1,024 ids had the same effect, more slowly.

**Fix.** A call takes one unit of the existing capacity for each 2 KiB of its estimated heap (`CallSizes`). So `max_pending_calls` bounds the bytes, at 64 MiB by default and 128 MiB from 16 processors on, and the shares by address and by ledger apply to them.

**Rejected.** Holding a request's body bytes until its last answer: one waiting call would keep a whole batch charged. Encoding each call to measure it: that costs time on the payment path.

**Cost.** One address can have about 200 splits of 256 rows pending on a ledger, which is six times that ledger's queue. A transfer counts as before.

**Tests.** `ClientIsolationTest.largeCallsCountByTheirSize`. `CallSizesTest` fails when a call gets another component of variable size.
