# Any payment credential opens a refusal

**Status:** open

## How it shows

The promise checker found it with [seed 505](promise-check.md), and was then changed to excuse it. A stranger can count through a channel's messages and read which were refunded, and why. A refusal names no wallet or amount.

## Why it is not fixed

Not attempted yet. A refusal does not hold the transfer, so the node must find it in the update's body.

## Test

`ReadAuthorizationTest.refusalNeedsItsOwnPaymentCredential` is marked as expected to fail.
