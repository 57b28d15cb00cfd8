# On a slow link, duplicate reads keep a page of the history from arriving

**Status:** open. The page's recovery of a key is fixed.

**Found by** an independent tester of the clients.

**How it shows.** A wallet has 1,100 entries, and the link 400 kbit/s. One plain fetch of the first page, 504 kB, takes 10.6 s. The page's export fails after 61 s and 2.4 MB. At 750 kbit/s it succeeds.
The page's recovery failed alike, so a stolen key kept paying. By the source, the search and a batch's review read the same pages. Java was not run.

**Cause.** `PendingCall` takes an answer that is still downloading for a silent leader, and escalates after a fifth of a block. Six copies then share the link, and `HttpTransport.fetchLines` aborts each after 15 s although bytes are arriving.

**Fixed: the recovery.** It searched the history for its new key. It now passes `isNewKey`. Each submission of the form generates a key, and the key of an interrupted recovery can only be saved and imported, so no repeat reinstalls a replaced one.
In the tester's scenario the recovery takes 2.7 s and 45 kB. "a recovery needs no page of the history" in `web/test/wallet-key-retention.ts` failed before the fix.

**Not built: the rest.** A timeout that counts only silence is not enough: six copies take 63 s, and the call has 60. Not escalating while bytes arrive would let a leader that trickles bytes delay the escalation.
Halving the page after a timeout is the likeliest fix. There was no time to build and test it in both SDKs.

**Test.** "an answer that takes 10 s to download arrives within the timeout of 60 s" in `sdk-typescript/test/slow-link.test.ts` is marked as expected to fail. It runs on a mock clock, and passes on a link that is four times as fast.
