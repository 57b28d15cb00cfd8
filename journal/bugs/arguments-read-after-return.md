# The SDKs read arguments after the call had returned

**Status:** fixed.

**Found by** an independent tester of clients. A developer found the calls other than payments, withdrawals and batches.

**How it showed.** A loop changed one object and passed it to TypeScript's `sendPayment` three times before it awaited the calls. All three paid the last recipient.
Withdrawals, prepared requests, batches, refunds, key changes, statements and options had the same defect. A seed that was zeroed after the call of `encryptKeyFile` or `writeKeyFile` gave a file without the key, and one zeroed after `new Wallet` a wallet that could not sign.
In Java it affected only the lists of a `Receipt` or a `Call.GetAbsence` that the caller had constructed.

**Cause.** The calls kept a reference, and read it after an `await` or on another thread.

**Fix.** Each call copies first. TypeScript's copies of payments, batches, keys and options include inherited properties, because a spread would drop an inherited `id`, and a repeat would pay again.

**Test.** `argument-copies.test.ts` and `ArgumentCopyTest`. All cases failed before the fix, except that of the inherited id.

**Cost.** A `Wallet` holds its own copies of the seed, which the caller cannot zero.
