# `wallet hold list` did not show a hash lock

**Found** by a tester's script `hold-list-hides-hash-lock`: a payee that made the documented checks accepted a hold that it could not capture.

**Cause.** The table had no column for the lock, and the documented checks named neither it nor the limit per payment.

**Fix.** The table has a column `HASH LOCK`. The guides and `marketplace.py` check both fields.

**Test.** `GrantsIT`.
