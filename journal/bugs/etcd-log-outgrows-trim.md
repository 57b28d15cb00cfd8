# The etcd members kept 100,000 blocks in memory

**Found by** a tester's script, `etcd-log-outgrows-trim`.

**How it showed.** A member's memory was twice all the bytes ever appended, whatever was trimmed: by calculation 20 GB after 11.5 days.

**Cause.** etcd keeps `snapshot-count` entries of its Raft log in memory, and an entry here is a block.

**Fix.** `genesis` sets it to 1,000. The runbook for a full quota now has the revision of `compact`, and `defrag --cluster`.

**Test.** `EtcdJournalIT` checks the setting; the tester's script measures its effect.
