# The outcome of a payment of release 0.1.0 shows a balance

**Status:** a limit.

## How it shows

The design of [private receipts](../private-receipts.md) named it. The other party of such a payment gets the whole entry with its proof, including the balance after the payment. Later entries are unaffected.

## Why it is not fixed

No fix keeps the proof. The certified leaf is the hash of the whole entry, so a verifier needs the balance. Refusing these outcomes would make old payments unprovable, and an old id could no longer be told from an unused one.

## Independent review

The argument holds. The certified leaf hashes the whole entry, and old updates must keep their hashes.

## Test

`EntryPrivacyTest.outcomeOfFormatOneKeepsTheFieldsThatItsProofNeeds` shows what is guaranteed.
