# A TypeScript receipt could show a balance

**Status:** fixed.

**Found by** a reader of the code, as a lead. It was shown in a unit test only.

**How it showed.** A node that answered with the whole entry, which verifies too, put the balance into a receipt that the user passes on.

**Cause.** The SDK relied on the node to redact it.

**Fix.** It redacts both entries itself, as the Java SDK does.

**Tests.** `sdk-typescript/test/statements.test.ts`, "a receipt is redacted"; it failed before the fix.

**Cost.** None.
