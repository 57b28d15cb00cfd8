# A freeze waited for witnesses that had announced the loss of their disks

**Status:** fixed

A release check found it, and a tester's script `d1-freeze-waits-for-lost-witnesses` showed it: among 10 operators, two witnesses and then two of five members lost their disks. The ledger stayed frozen, although its operator and three intact members ran.

**Cause.** Three intact reports need a witness read, which four lost witnesses made impossible. No further answer could arrive, and the members asked for new witnesses only after 100 blocks.

**Fix.** Once every member has reported and a majority is intact, the chain starts a [recovery](../declared-base-selection.md) by itself. It still awaits a silent witness or participant. If members are witnesses too, they renew the epoch at a witness's first notice, once per witness in 100 blocks.

**Cost.** The ledger then holds its channels, as after a declaration. Such a recovery loses a commit if a full minority lies, the commit bypassed the remaining honest members, and every honest member and witness that knew of it has lost its disk; no administrator could have restored that commit.

**What remains.** A freeze whose other members are silent, beside too many lost witnesses, waits for `declare-lost`, which then needs no `--force`. A silent member looks the same as a slow one that holds the only honest copy of a lock.

**Test.** `OfferedUpdatesTest.ledgerResumesByItselfBesideLostWitnessesAndAnIntactMajority` and `WitnessScenariosTest.smallNetworkRenewsAnEpochWhoseWitnessLostItsDisk`.
