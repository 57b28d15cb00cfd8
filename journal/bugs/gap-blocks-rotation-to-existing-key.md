# After a permanent gap, a rotation to an existing key times out

**Status:** open.

**Found by** a developer, by reading, after a tester had shown [the same for deposits](gap-blocks-deposit-with-id.md).

**How it shows.** Every copy of some of a wallet's entries is lost. `rotate-key` to an existing file times out, and so does the SDKs' `rotateKey` unless the caller [declares the key new](gap-blocks-first-rotation.md). A rotation to a new file completes.
By the code, the web page cannot finish a replacement that was interrupted before its request applied. A deposit's repeat from another account also stays `unknown`, and deposits nothing, unless the two accounts are those of the address's key and the signing key.

**Cause.** A rotation must [refuse a former key](recovery-reinstalls-stolen-key.md), which may have been stolen. Only the history names those keys.

**Why no fix is possible.** Two histories that differ only in whether their lost entries installed and replaced the key leave nothing but different hashes. A client must refuse the key in both, or reinstall a stolen key in one.

**Failed attempts.** Skipping the search if the signing key is the address's [reinstalled a stolen key](recovery-reinstalls-stolen-key.md), which takes no fault.

**Test.** `WalletRepeatIT.rotationToAnExistingKeyCompletesDuringAGap` is marked as expected to fail. It stands in for the gap by failing the reads of the wallet's first entry.

**Independent review.** Not accepted as a limit. It assumes that only the history names former keys. The state could commit to them.
