# Late signatures keep a transfer open while an honest member is down

**Status:** open. No safe fix exists while fewer than a majority of the members are honest and running.

**Found by** the simulator: seeds 7601457 and 7601890, of 7600001 to 7604000 on `391c2943`; later [41003435 and 41012634](../leads.md#failing-seeds), the last with 7 members.

**How it shows.** `Atomicity` finds a debit without its credit after 3 blocks in which both ledgers committed. The destination commits about one old update per block,
the credit waits behind them, and the chain shows no freeze.

**Cause.** In both seeds an honest member of the destination is down, and a dishonest one supplies the signature that each commit then needs.
The change of operator in both runs, which was suspected first, plays no part.

| Seed | Members | The dishonest member that runs | Why no freeze follows |
| --- | --- | --- | --- |
| 7601457 | 3: one honest, one honest and down, one dishonest | Releases a prevote every 12 s, for updates that the others prevoted before the crash | The honest member has reported, and the dishonest one withholds the second report |
| 7601890 | 5: two honest, one honest and down, two dishonest | Releases both dishonest members' votes every 9 s | It sends no heartbeats, so the two honest members hear no majority and time no stall. They could not freeze alone either |

It is no regression: the scripts below behave the same on `bc9423c4`.

**Why it is not fixed.** The credit needs a commit or a freeze, and each needs a signature of the dead member or of a dishonest one. These were considered, and none was built:

| Option | Result |
| --- | --- |
| Freeze on a minority's reports | Dishonest members alone could then choose a base that drops a completed payment |
| Time a stall without a majority's heartbeats | It yields a minority's accusations, which freeze nothing |
| Refuse late signatures | The ledger would commit nothing, and the transfer would be as late. An update with every prevote is committed anyway |

With the honest member running, the same attack meets a freeze within 2 blocks, and the transfer completes. `Atomicity` has no exemption for this case, so random seeds can still show it.

**Test.** `LateSignaturesTest.transferEndsInTimeWhileAnHonestMemberIsDown` is marked as expected to fail, for each commit path. The class's other test omits the crash.

**Independent review.** The argument holds: the credit needs a majority, and the running honest members are none. It stays a known issue, because `Atomicity` enforces the deadline in this case, so no test of the later credit can pass yet.
