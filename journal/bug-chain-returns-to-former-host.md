# A chain that returns to its former host can fork

**Status:** open.

**Found by** the chain's developers, as a limit of [the tip marker](bug-j10-chain-rollback.md). It was shown in a test only.

**How it shows.** The chain runs on another host, and is then started from its old directory on the first, without a reboot or a restore. Half of the participants answer, and none of them holds a block of the other host. The chain signs a second branch.

**Cause.** The first host's marker still matches its store, so the start looks like a restart of the process.

**Options.** Waiting for every participant at each start closes it, but then any silent operator stops the chain after each crash.
An expiry of the marker leaves every shorter absence open. Returning with `tarnwell chain restore` is safe, because the chain then waits for every participant.

**Test.** `ChainRecoveryTest.returnToAFormerHostSignsNoSecondBlock`, expected to fail.
