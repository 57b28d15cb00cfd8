# A page of the etcd journal did not shrink after a timeout

**Found by** reading. Small blocks raised the page to 32, and large ones after them could not cross a slow link within the timeout, so the chain exited.

**Fix.** A page that fails is read again as one block.

**Test.** `EtcdJournalTest.pageThatALinkCannotCarryIsReadBlockByBlock`.
