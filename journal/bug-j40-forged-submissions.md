# Forged submissions from one address get other payments refused

**Status:** open

## How it shows

A review of the server found it. An invalid signature costs as much to check as a valid one, and one address may submit 50,000 requests a second by default. If the leader checks fewer, its queue for that ledger fills,
and other clients get `overloaded` and must retry. No payment is lost.

## Why it is not fixed

A ledger's submissions share one queue, whose wait measures the overload. A queue per client [was rejected](call-admission.md), because thousands of wallets would each find theirs empty. A penalty for an address
that sends invalid signatures would let one customer of a gateway lock out the others, and the flood could use valid signatures of unfunded keys. Neither was built. An operator without gateways can lower the [rate per address](../docs/configuration.md#limits).

## Test

`FloodScenariosTest.forgedSubmissionsFromOneClientGetNoOtherRefused` is marked as expected to fail. It fills the replica's queue in virtual time; the server's queue before it is not simulated.
