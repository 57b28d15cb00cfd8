# The receipt lookup named the wrong cause

**Found by** a tester, in Chromium. A changed address gave "not a complete receipt", and an outage of the chain "Check your connection".

**Cause.** A failed checksum and a cut-off text are the same error type, and every timeout had one message.

**Fix.** A text with both proofs is complete, so any malformed value makes it invalid. A timeout names the chain, which is all that the check contacts. The page's other timeouts no longer blame the connection alone.

**Test.** `wallet.test.ts`, "a request is paid once and refunded in parts, and the explorer checks its receipt".
