# The response time shows whether a wallet has used an id

**Status:** open

## How it shows

Reading `ReadAuthorizer` shows it. With a wrong `payment` credential, `get_outcome` gives one answer for a used and an unused id. But for a used one the node first loads the outcome, and then looks up an unused id.
A stranger who knows an address and guesses an id, such as an order number, can time that. It shows no amount or counterparty. The difference was not measured over a network.

## Why it is not fixed

The node must load the outcome to compare the credential. Two lookups in both cases would make the counts equal, but not the times, since only a used id reads a proof from disk. A fixed delay would have to exceed the slowest read,
and would hold a call slot for each wrong guess. An index by credential would fix it, but changes the stored format. None was built. Random ids cannot be guessed.

## Test

`ReadAuthorizationTest.wrongPaymentCredentialCostsEqualLookupsForUsedAndUnusedIds` is marked as expected to fail. It counts lookups.
