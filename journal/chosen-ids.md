# A chosen id without a lookup

## Problem

Before it signed an id that its caller had chosen, the Java SDK had a majority of the members prove that id's absence. Each member signs one statement per wallet and poll, so a backend with many wallets paid for several more signatures per payment.
The members already refuse the repeat of an id, and `ForgottenIdTest` shows that a dishonest leader gains nothing from a second signature.

## Options

| option | verdict |
| --- | --- |
| Only submit | Not built. A frozen ledger answers no submission, so the repeat of a completed payment would be `unknown` during an outage, where the lookup says `completed`. |
| Look up after any `UNAVAILABLE`, for every request | Not built. It adds load for new ids during a failover, and a silent leader sends no problem. |
| Submit, and also look up after 500 ms | Chosen, for version 7 ids. A ledger that may be stalled is still asked first, because no expiry can be chosen for it. |

## Results

`benchmarks/ChosenIds.java` with 256 wallets, against one cluster of 4 operators on three shared cores. The SDKs ran in the order new, old, new, each with three measured rounds.

| payments per second | ids of the SDK | chosen ids | ratio per round |
| --- | --- | --- | --- |
| `0d0bfe35` | 3,158 to 3,886 | 1,892 to 2,204 | 52% to 63% |
| Without the lookup | 3,143 to 3,933 | 3,354 to 3,997 | 100% to 122% |

The first benchmark used one wallet, and showed no problem: the old SDK reached 91% to 99%, because one wallet's concurrent lookups share a poll.
