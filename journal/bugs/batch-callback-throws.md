# TypeScript: `sendBatch` threw after it had paid rows

**Status:** fixed.

**Found by** an independent tester of the TypeScript SDK.

**How it showed.** An `onResult` that threw made `sendBatch` throw after three debits, although a call that throws promises to have sent nothing. The claim stayed unreleased.

**Cause.** `BatchPayer` called the callback without a guard.

**Fix.** The batch goes on and returns every result. The callback's first error, thrown or rejected, goes to `console.error`. Rethrowing it outside the call would end a Node.js process in the middle of the batch.
The other callbacks need no guard: `onSigned` runs before anything is sent, and `onCurrent` belongs to a read.

**Test.** `sdk-typescript/test/batches.test.ts`, "an onResult that throws" and "rejects"; both failed before the fix.

**Cost.** Throwing from `onResult` no longer stops a batch. Its `signal` does.
