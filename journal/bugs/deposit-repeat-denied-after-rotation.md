# The repeat of a completed deposit of 0.3.0 is a conflict after a rotation

**Status:** fixed.

**Found by** an independent tester of the key fixes, on real processes. No release had it.

**How it showed.** Under 0.3.0, another account and then the owner's deposited one id into a wallet. After an upgrade and a recovery, the owner's repeat failed, and advised a new id.

**Cause.** The client asked only for the first deposit of the id.

**Fix.** Before it reports a conflict, the client reads the id's status in the account of each of the wallet's signing keys.

**Failed attempts.** None.

**Cost.** Such a conflict takes one query per key. A conflict of amounts now reads the history too, so it times out after a permanent gap.

**Test.** `WalletRepeatIT.depositRepeatFindsItsOrderAfterAStrangersOrderOfAnEarlierRelease` stubs the first deposit, which the current chain would not follow with a second.
