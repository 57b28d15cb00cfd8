# The id of an unpaid request shows as completed after a plain payment under it

**Status:** open.

**Found by** a review of changed tests. The [fix for derived ids](bug-derived-id-collisions.md) removed an assertion of `CheckoutTest`, and of its TypeScript twin, that this lookup is a conflict.

**How it shows.** A wallet signs a plain payment whose id is that of a payment request, through the HTTP API or an SDK of 0.3.0. Its own `getStatus` of that id then answers `completed` with that payment,
although the request is unpaid. The merchant's answer is right, and so is the payer's lookup by the request itself.

**Why it stays.** One in 65,536 batch rows has an id of the same form, and the id alone does not tell the two apart. Restoring the conflict would again refuse those rows' status in plain use, which is
the worse bug: no current SDK signs such a payment. New row ids would make a begun batch pay again.
The rows of a named batch could be exempted by their prefix. But those of a batch whose id is a random UUID, and the refunds of such ids, have an arbitrary prefix, as a request's id has.
The payment cannot decide it either: a request's id hashes an expiry and a nonce that a plain payment lacks.

**Test.** `CheckoutTest.idOfAnUnpaidRequestIsNotCompletedByAPlainPayment` is marked as expected to fail, as is "a plain payment does not complete" in `sdk-typescript/test/merchant.test.ts`.
