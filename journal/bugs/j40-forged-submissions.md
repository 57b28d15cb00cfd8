# Forged submissions from one address get other payments refused

**Status:** fixed

## How it showed

A review of the server found it. An invalid signature costs as much to check as a valid one, and one address may submit 50,000 requests a second by default. If the leader checked fewer, its queue for that ledger filled,
and other clients got `overloaded` and had to retry. No payment was lost.

On real processes, with 4 nodes of 3faaf69 on 2 cores, such a flood got 4, 13, 13 and 19 of another address's 40 submissions refused in four runs. With the fix it was 0 of 40 in both of two runs.

## Cause

Two queues ignored the client: the server's queue of a ledger's submissions, and the leader's limit on queued requests, which includes those at the verifier.

## Fix

- The server queues submissions per address, round-robin. That [had been rejected](../call-admission.md), because thousands of wallets would each find their queue empty. So it also refuses submissions while the next address has waited 500 ms for its turn.
  An address that runs out of calls leaves the rest of its quantum to the next, or many wallets would get less time than one gateway.
- The address reaches the replica, where `FairAdmission` remembers who had the last 64 admissions. While there is no room, an address with half of them, counting its waiting calls, is refused at once. Up to 64 calls of other addresses wait for at most 0.4 blocks,
  take turns, and precede every new call.

| Rejected option | Why |
| --- | --- |
| A penalty for invalid signatures | One customer of a gateway could lock out the others, and a flood could use valid signatures of unfunded keys. |
| Reserving a quarter of the room, as `SharedCapacity` does | A gateway that is alone would lose that quarter. |

## Cost

Under overload a gateway is refused before smaller clients, instead of in proportion. During a flood an address can have at most 32 calls waiting, so part of a larger batch may still be refused, and the flood still takes the verifier's idle time.
Wallets behind the flood's own address are not protected.

## Tests

`FloodScenariosTest.forgedSubmissionsFromOneClientGetNoOtherRefused`, `ClientIsolationTest.submissionsAreQueuedByAddressAndReachTheNodeWithIt`, `FairAdmissionTest` and `CallSchedulerTest`.
