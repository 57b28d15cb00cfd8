# A page of relayed blocks could exceed the recipient's frame limit

**Status:** fixed.

**Found by** a developer, from the code. It was not shown on real processes.

**Cause.** A node sent 8 blocks of any size. A recipient whose chain does not yet show the sender as a participant accepts frames of at most 1 MiB.

**Fix.** A page ends before 1,000 KiB. A single larger block is sent alone, and such a recipient needs it from the chain or a known participant.

**Failed attempts.** None.

**Cost.** Each relayed block is encoded twice.

**Test.** `BlockPageSizeTest`, which checks the page with a small limit.
