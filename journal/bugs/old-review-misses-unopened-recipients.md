# A review by the TypeScript SDK of 0.3.0 misses unopened recipients among thousands

**Status:** only in clients of 0.3.0, as the changelog says.

**Found by** an independent tester of the clients. [The first fix](denial-waits-for-tick.md) left this remainder, which a developer reproduced on a real cluster.

**How it shows.** `reviewBatch` leaves `isRecipientOpen` out of many rows. It gives no wrong value, and a row to an unopened wallet is refunded. Of 10,000 unopened recipients on one ledger, at a load average of 80 to 165 on 32 cores, it named:

| nodes | on loopback | with 40 ms added to each exchange |
| --- | --- | --- |
| 0.3.0 | All, in 2 runs | All, in 1 run |
| This release | All, in 2 runs | 1,612 to 5,886, in 5 runs |
| With the attempt below | All, in 2 runs | All in 3 runs; 3,071 and 5,887 in the others |

All runs with 3,000 recipients named every one.

**Cause.** That SDK runs 2,048 checks at once, lets 64 of them ask the members, and gives up on a ledger when one check has taken 5 s. [A denial now needs a commit](stale-nodes-deny-completed-payment.md), so each holds its slot longer.

**Failed attempt.** A member started 28 reads per tick after a burst of 4, instead of 16 and 16. A higher total would take escalations from wallets. The review still failed, so the change was not kept.
A denial from the index would again call an open wallet unopened, which is a wrong answer.

**Independent review.** That client gets no wrong answer, and only a denial that can be false would help it.

**Test.** `UncommittedLookupTest.earlierClientChecksEveryOpenRecipientAndSomeUnopenedOnes` shows what is guaranteed.
