# A payer can use up a capture's id that it guesses

**Status:** open

## How it shows

The ids of a [hold](../grants-and-holds.md) are reserved only while it exists. Before the creation, its payer can sign a request under the id that the payee will derive, for example from an order number.
The capture then ends as a `conflict`. The money stays reserved, and a capture with another id works. A payee avoids it with a random id that it stores.

## Why it is not fixed

It needs a class of ids that no owner may sign, or a secret in the derivation. Released programs may use any id, and an external signer need not be deterministic.

## Argument that it is a limit

An id has one outcome, and receipts name no signer. So once the payer has used an id, no capture can, and a fix must refuse the payer's request, refuse the hold, or hide the id.

| option | verdict |
| --- | --- |
| Refuse the payer's request | Before the creation, the ledger knows neither the key nor the grant's id, so it cannot recognize the scope. It would refuse one in 16 of a released program's random ids. Check bits in the id lower that share only by weakening the scope or the suffix |
| Refuse the hold | The ledger would keep the scope of every such id for ever. With a bound per wallet, such a program, or a thief, would end the wallet's holds for good |
| Derive the scope from the creation's update | A repeated final capture could no longer find its outcome once the hold has ended |
| Derive the id from a signature | A signer that is not deterministic would capture twice |

The payee can rule it out: `getStatus` of the capture's id shows a used one before it delivers, and from the creation on nobody else can sign it.

### Independent check

**It stays a bug.** The third option's objection does not hold. The creation's outcome stays under the grant's id after the hold has ended, so a repeated capture could read the scope from it, if the grant's key were allowed that read.
That costs a lookup and a change of the format, and is not impossible. The last option fails only for signers that are not deterministic, and would protect every key file.

## Test

`GrantTest.payerCannotUseUpTheIdOfACapture` of the `ledger` module is marked as expected to fail.
