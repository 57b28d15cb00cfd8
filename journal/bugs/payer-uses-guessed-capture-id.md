# A payer can use up a capture's id that it guesses

**Status:** open

## How it shows

The ids of a [hold](../grants-and-holds.md) are reserved only while it exists. Before the creation, its payer can sign a request under the id that the payee will derive, for example from an order number.
The capture then ends as a `conflict`. The money stays reserved, and a capture with another id works. A payee avoids it with a random id that it stores.

## Why it is not fixed

It needs a class of ids that no owner may sign, or a secret in the derivation. Released programs may use any id, and an external signer need not be deterministic.

## Test

`GrantTest.payerCannotUseUpTheIdOfACapture` of the `ledger` module is marked as expected to fail.
