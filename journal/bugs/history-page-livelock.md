# On a slow link, duplicate reads keep a page of the history from arriving

**Status:** fixed

**Found by** an independent tester of the clients.

**How it shows.** A wallet has 1,100 entries, and the link 400 kbit/s. One plain fetch of the first page, 504 kB, takes 10.6 s. The page's export fails after 61 s and 2.4 MB. At 750 kbit/s it succeeds.
The page's recovery failed alike, so a stolen key kept paying. By the source, the search and a batch's review read the same pages. Java was not run.

**Cause.** `PendingCall` takes an answer that is still downloading for a silent leader, and escalates after a fifth of a block. Six copies then share the link, and `HttpTransport.fetchLines` aborts each after 15 s although bytes are arriving.

**Fixed: the recovery.** It searched the history for its new key. It now passes `isNewKey`. Each submission of the form generates a key, and the key of an interrupted recovery can only be saved and imported, so no repeat reinstalls a replaced one.
In the tester's scenario the recovery takes 2.7 s and 45 kB. "a recovery needs no page of the history" in `web/test/wallet-key-retention.ts` failed before the fix.

**Fixed: the rest.** Both SDKs cancel a read of over 16 entries after one block. They then read the state, linearizably if the page was, and the entries in cached parts of an eighth of the size. A part that is late shrinks again.
That alone failed at 200 kbit/s, where each part arrived, but only after its escalation. So the next part is halved after such a one.
The caller gets the same page, so every reader of the history has the fix.

A timeout that counts only silence is not enough: six copies take 63 s, and the call has 60. Not escalating while bytes arrive would let a leader that trickles bytes delay the escalation.

**Cost.** Each large page on a slow link first wastes one block. During an outage, a large read restarts its escalation once, and then arrives in parts. Pages of a feed, which have about 256 items, are not split.

**Tests.** `sdk-typescript/test/slow-link.test.ts` shares a link among the responses, on a mock clock, down to 200 kbit/s. It was an expected failure at 400. Java's `SlowPageTest` withholds large pages. The tester's real link was not run again.

**Independent test.** On a real cluster that was paused three times and lost two nodes, a TypeScript client got no page of over 40 entries. Its 36 assembled pages and its follower of 788 entries had no gap or repeat, and neither had 75 pages of the command line.
