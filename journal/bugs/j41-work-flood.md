# A flood with proof of work keeps `Open` out

**Status:** a limit.

## How it shows

The design of the [quotas](../rations.md) named it. Once 65,536 unfunded wallets exist, each further `Open` of a block needs 4 more bits of work. Seven requests per block, for about 18 million hashes, raise that beyond the 24 bits at which the SDKs stop.
A deposit or an enrollment still opens a wallet.

## Why it is not fixed

A first wallet has no funds and no identity, so nothing but work distinguishes it from the flood's, and the flood can always spend more than a browser. A fee, eviction and a fixed rate are [worse](../rations.md#options). Nothing else was tried.

## Independent review

The argument holds. The state is finite, and a first wallet has nothing that the flood's wallets lack.

## Test

`QuotasTest.enrollmentOpensAWalletDuringAFloodWithWork` shows what is guaranteed.
