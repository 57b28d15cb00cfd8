# Expired holds counted towards the limits on grants

**Found by** a tester's script, `expired-holds-block-grants`.

**How it showed.** 160,000 holds expired together. For minutes, a wallet without an open hold was rejected with `too_many_grants`.

**Cause.** The limits counted rows, and an update removes only 256 expired ones.

**Fix** (format 5). They count open rows. Each creation removes its wallet's expired rows and the oldest other one, so short holds cannot grow the table past the limits.
Removing all expired rows at once was rejected, since each costs 27 hashes in one update.

**Test.** `GrantTest.expiredRowsCountTowardsNoLimitAndDoNotGrowTheTable`.
