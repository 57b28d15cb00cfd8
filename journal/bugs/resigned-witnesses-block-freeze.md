# Operators that had resigned stayed witnesses, so a dead minority froze ledgers

**Status:** fixed

A tester's script `resigned-witnesses-block-freeze` showed it. Two of nine operators resigned and stopped their nodes as told. After two members died, two ledgers stayed frozen: "a witness read needs 1 more".

**Cause.** Witness sets came from the current quorums, so the rotations that a resignation causes selected the resigning operator again. The chain replaced it only after 100 blocks, and `operator status` knew nothing of that duty.

**Fix.** New sets omit an operator with neither a stake nor a seat in any next epoch, and the chain renews the epochs that it witnesses at once. Until then its `operator status` names them and exits with 1.

**Cost.** A resignation renews about 15 epochs of 5 or 7 members, without a pause.

**Test.** `WitnessesTest.replacesAResignedWitnessAtOnce`.
