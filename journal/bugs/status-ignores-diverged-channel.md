# `operator status` exited with 0 beside a diverged channel

**Status:** fixed.

**Found by** a review of [the fix](voided-message-swallows-payments.md) that closes such a channel.

**How it showed.** Two ledgers refused all payments to each other, and the command named no problem.

**Cause.** The replica's status said only `degraded`, which is routine.

**Fix.** It lists `diverged_ledgers`, and the command names them and exits with 1. It does so for as long as the channel is closed, which is usually for good.

**Test.** `StatusCommandTest.replicaIsAProblemIfItCannotSignOrNeedsAQuarantinedStoreOrHasDiverged`.
