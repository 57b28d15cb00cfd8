# After most members lose their disks, one damaged update at the last holder blocks every payment

**Status:** fixed for plain payments and withdrawals, after a wait of up to a day, as for [any permanent gap](history-gap-refuses-all-payments.md).

**Found by** an independent tester of the core's fixes, who flipped one bit in the operator's archive and wiped the three members. Their backfills stopped at that update, and the operator refused every request.

**Cause.** Since the fix of [J5](j5-repeated-id.md), a leader with the whole history refuses every id while [most members backfill](payments-wait-for-backfilling-majority.md), because it does not know where their gaps end.
A damaged update does not count as a gap, so that never ended under this leader. With the client's clock a day later, two of three payments took over 4 s, as the lead passed to a member and back.

**Fix.** A node records the height of a stored update that it failed to serve to a peer, and assumes that the members' gaps end there. Each member still checks every id itself.

**Cost.** The tester's script still fails: the update is lost everywhere and may hold any id of that day, so admitting one could pay twice. [Derived ids](history-gap-refuses-derived-ids.md) stay refused.
With the client's clock a day later, payments now took under 50 ms and changed no leader. The wait is [an open bug](lost-update-delays-payments.md).

**Test.** `ForgottenIdTest.updateThatNoHolderCanServeRefusesOnlyTheIdsThatTheGapMayHold`.
