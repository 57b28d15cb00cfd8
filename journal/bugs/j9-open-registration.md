# Anyone could register operators and capture a quorum

**Status:** fixed.

**Found by** the developers, as a known limit: about 8 burned stakes draw a quorum with a majority of one's own operators, which takes its vault and the pool.
On real processes an outsider with funds joined through `operator join`; the capture itself was not run again.

**Cause.** The promises assume honest majorities, and nothing but fees limited who is drawn.

**Fix.** `OperatorAdmission` refuses a registration that creates a row, and an `OpenLedger` of an operator that is not in the genesis and holds no stake or seat,
unless `admitted/NODE_KEY` exists in the chain's data directory. These are the only ways to a first stake: a succession needs a seat. `POST /v1/transactions` is the only way
into the mempool, and replay does not pass it, so no format changes.

A list in the configuration file was rejected. It needs a restart for each operator, and a restore brings an old list back. The directory is read for each order and is
in no backup, so a restore on a new host admits nobody. A list in the blocks would need a new format.

**Test.** `ChainAdmissionTest`, whose two cases of refusal failed before. On real processes `operator join` is refused at the registration, and succeeds once the file exists.

**Cost.** Joining needs a step by whoever runs the chain. `cluster up` on loopback admits everybody.

**What remains.** Operators that staked before the upgrade stay, and admitted ones can be dishonest. A disk snapshot restores an old directory.
