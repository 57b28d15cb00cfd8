# One wallet and a dishonest leader fail a ledger's audit for good

**Status:** fixed by [session keys](../session-keys.md). The other options below are by reading.

**Found by** the independent review of [request tags](../request-tags.md), and listed as a limit until a later review noted that 0.3.0 did not have it.

**How it shows.** A wallet tags a request and does not sign it, and the leader proposes it. It commits. Every audit with a key then fails, and cannot tell it from a theft by a majority. No money moves against its owner's will.

**Cause.** A tag convinces only the member that shares its key, who could have made it too. So no record of tags can convince an auditor.

| option | verdict |
| --- | --- |
| Members keep their tags as evidence | A dishonest majority can forge them, which is what the audit is to detect. |
| One member, or a sample, checks each signature | That member can be dishonest too. It makes a conviction likely, and leaves the failed audit. |
| Members check signatures after the commit, in idle time | It convicts the leader and explains the finding. Under lasting load the evidence comes too late, and the request stays unsigned. |
| A majority checks each signature before the vote | A fix, and the same as deleting tags. One saturated ledger then carried 23,600 transfers/s in place of 36,600. |
| A wallet delegates to a session's signing key, which signs one root over many requests | A fix that keeps the speed of the clients that now use tags, and deletes the confirmations. It replaces the whole mechanism, so it needs its own measurements. **Built.** |

**Fix.** Request tags are gone. Every request in an update carries signatures that anyone can check, and a majority checks each before a commit.
A history in which 0.4.0 has already committed such a request still fails its audit, at that update.

**Test.** `SessionScenariosTest.requestWithoutAValidSignatureNeverCommits`, with seven kinds of forgery. With tags it was an expected failure.
