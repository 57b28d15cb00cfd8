# `hold capture --final` succeeded and left the hold open

**Found** by a tester's script `cli-final-capture-leaves-hold-open`, which repeats the id of a capture that was not final.

**Cause.** A debit does not record `isFinal`. Only the gateway read the hold afterwards.

**Fix.** Both SDKs read the hold after a final debit, and report a conflict if it has an amount left. A fully captured hold ends by itself. The gateway's own check is gone.

**Cost.** One more read per final capture.

**Tests.** `GrantsIT`, `grants.test.ts`.
