# A failed write left key files that blocked a repeat in TypeScript

**Status:** fixed.

**Found by** a developer, who looked for the mistake of `bug-empty-key-file-after-full-disk.md` in this SDK.

**How it showed.** If `KEY.recovery` existed, `createWallet` failed and left a new `KEY` beside another wallet's recovery key. A failed write or sync left its incomplete file.

**Cause.** Neither function removed what it had created.

**Fix.** Each removes only a file that this call has created, and whose key no ledger knows yet.

**Test.** `sdk-typescript/test/files.test.ts`, "a failed write of key files", with a mocked failure of the sync; it failed before the fix.

**Cost.** None.
