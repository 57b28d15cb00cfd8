# The page showed ended grants and paid requests as open

**Found by** a tester, in Chromium. A revoked grant stayed for a block, and for good beside a replaced key. After "Stop waiting", a paid request "can still be paid".

**Cause.** The list was read once per block, and kept after any failure. The notice was fixed text.

**Fix.** A revocation or a new entry starts a read, and a key without access lists nothing. With open grants, a visible tab reads five times per block. The notice follows its request.

**Test.** `wallet-grants.ts`, and `wallet.test.ts`, "after Stop waiting, the notice follows the request".
