# A recovery left the replaced key its mandates once the quota of unpaid results was used up

**Found by** a tester's script, `recovery-unconfirmed-without-quota`. On 16 ledgers, four runs of `recover` exited with 4, and the replaced key charged 4 of 15 mandates.

**Cause.** A rotation needs one unpaid `AnnounceKey` per ledger. The new key shared 16 slots with the replaced one, which can use them up. A repeat also reported a ledger as unconfirmed if only that run's notice was refused.

**Fix** (format 5). `NoticeSlots` gives a funded wallet's new signing key one notice per ledger, for 63 blocks. The recovery key can install 2 such keys in that time, and the signing key 1.
A rejected notice gets no slot, since it can name any ledger. Both SDKs count a succession that a ledger has from an earlier run.

| rejected option | reason |
| --- | --- |
| Slots for every new key | 32 rotations would store 32 notices per ledger |
| A second allowance for the whole ledger | A thief can use up whatever wallets share |
| Skip the ledgers that prove the succession | The proof can be of a notice that the ledger has forgotten, which a repeat must renew |

**Cost.** A wallet that has held money can store 3 unpaid notices per ledger in 63 blocks, beside its 32 other results. A rotation makes one more lookup per ledger.
A wallet that never held money costs nothing, so it gets no slots: during a flood its notices need work, as its recovery does.

**Tests.** `QuotasTest`: `recoveredKeyAnnouncesItselfOncePerLedgerWithoutQuota`, `secondRotationAndUnfundedWalletGetNoNoticeSlots`; `grants.test.ts`.
