# An invalid answer of the chain was reported as an invalid receipt

**Status:** fixed.

**Found by** a developer, on a real cluster with a proxy in front of the chain.

**How it showed.** The proxy answered with an HTML page and status 200. TypeScript's `verifyReceipt` threw `FormatError` for a valid receipt, which the explorer words as "This is not a complete receipt".
An answer without the chain's signature gave `VerificationError`. Timeouts and HTML error pages were reported correctly, and Java reported the page with status 200 as a timeout.

**Cause.** The receipt and the chain's answers share a parser and a verifier, and so their error types.

**Fix.** `verifyReceipt` first reads the routes and epochs that it needs, and throws `ProblemError` with the code `unavailable` for an invalid answer.

**Cost.** None.

**Test.** `timeouts.test.ts`, "verifyReceipt reports an invalid answer of the chain as unavailable".
