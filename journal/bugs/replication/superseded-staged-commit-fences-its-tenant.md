# A forced recovery trusted a superseded staged commit

**Found by** a model review of [an earlier fix](../branches/recovery-keeps-expired-superseded-commit.md).

**Symptom.** The survivor was a former leader whose last commit, of over 1 MiB, had reached no follower. After the recovery, its tenant was fenced. From reading, it could also be corrupt.

**Cause.** The commit's chunks had left the backlog, so it could not be replayed, and the recovery assumed that the storage nodes had it.

**Fix.** From rules version 4, the catalog lists each tenant's unconfirmed staged commits. The leader acknowledges no record of that tenant before a majority holds their confirmation.
A survivor without that entry therefore lacks a part of the commit, and the recovery may drop it like any lost commit. It does so if it cannot replay it.
Later commits that build on it are dropped too, and forks of it get the content before it. Other branches are replayed as before. Client sessions expire, so that no retry reports a dropped commit.

| Other option (reasoned) | Why it lost |
|---|---|
| Keep the chunks in the backlog until the confirmation | A transaction could not exceed the log's memory |
| Keep aborted stages on the storage nodes | A recovery can come at any later time |

**Tests.** `drop_a_superseded_commit_whose_chunks_have_left_the_backlog` and `keep_an_acknowledged_staged_commit_in_a_recovery` in `crates/testing/simulator/tests/faults/segment_replicas.rs`, and
`drop_only_an_unconfirmed_staged_commit_and_its_dependents_in_a_recovery` in `crates/store/catalog`. Two earlier tests imitated a superseded staged commit with an acknowledged one.
They now send it to a leader without followers.

**Cost.** One more log entry and round trip for a staged commit, and for its tenant's records during that round trip. The effect on speed was not measured. One field in the snapshot.

**Not covered.** A commit that an earlier release applied is recovered as before.
