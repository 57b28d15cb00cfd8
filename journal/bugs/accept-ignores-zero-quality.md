# `Accept` with `q=0` selected the binary format

**Status:** fixed.

**Found by** an independent tester of clients.

**How it showed.** `Accept: application/vnd.tarnwell.v1+binary;q=0` got a binary answer.

**Cause.** The server searched the header for the media type.

**Fix.** A range with a quality of 0 does not select it. Other qualities are not ranked, and JSON remains the default.

**Test.** `WalletApiTest.acceptWithZeroQualityExcludesTheBinaryFormat`, which failed before.

**Cost.** None.
