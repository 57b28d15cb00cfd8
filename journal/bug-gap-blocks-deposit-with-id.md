# After a permanent gap, a deposit with a chosen id times out

**Status:** open.

**Found by** an independent tester of the clients.

**How it shows.** Every copy of some old updates is lost. For a wallet with entries in them, `wallet deposit --id` with an id that has not applied exits with 4, however often it is repeated. A deposit without an id completes.

By the code, so does a rotation to an existing key file, and the SDKs' `rotateKey` unless the caller [declares the key new](bug-gap-blocks-first-rotation.md). A rotation to a new file completes.
The web page cannot finish a replacement that was interrupted before its request applied.

**Cause.** Both need the wallet's former signing keys: a deposit to [find its id in their accounts](bug-deposit-repeat-after-rotation-back.md), and a rotation to [refuse a stolen one](bug-recovery-reinstalls-stolen-key.md). Only the history names them.

**Why it stays.** These options were examined, and none was built:

| option | verdict |
| --- | --- |
| Skip the search if the signing key is the address's, or skip the lost entries | Restores those two bugs, since the lost entries may hold rotations. |
| Count rotations in a wallet's state | Changes the stored format and the state hashes, and cannot count those that are lost already. |
| Search only the entries since the time in a version 7 id | Misses an order in flight from the account of a key that the lost entries name. It also helps no other version of id, and needs a day's margin for the client's clock. |
| Search the chain's blocks for the id | Reads every block since the genesis, 8,640 per day, for each deposit. |
| A chain query for the accounts that have deposited an id into a wallet | The most promising: if there is none, only the rotations of the last 63 blocks matter. It needs a new index and signed fact, which a chain of 0.3.0 lacks, and does not help the rotation. |

Undoing the two fixes would be worse: their bugs take no fault, and this one takes the loss of every copy.

**Test.** `WalletRepeatIT.depositWithAChosenIdCompletesDuringAGap` is marked as expected to fail. It stands in for the gap by failing the reads of the wallet's first entry.
