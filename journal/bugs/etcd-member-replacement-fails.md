# The documented replacement of an etcd member never joined

**Found by** a tester's script, `etcd-member-replacement-fails`. A reader added that a wiped member could start under its former id, and vote without its log.

**How it showed.** After `member remove` and `member add`, the copy from `genesis` took its former id and exited at every start.

**Cause.** etcd ignores the variables of `member add` beside a configuration file, which said `initial-cluster-state: new`.

**Fix.** The unit runs a `start.sh` from `genesis`. At a first start it writes those variables into the file. It refuses to start a member that has run before and has no data.
Setting `existing` after the first start was rejected: a wiped member would then join under its former id.

**Tests.** `EtcdJournalIT.memberThatHasLostItsDataDoesNotStart`. Only the tester's script covers the replacement itself.
