# A slow or restarting storage node stopped writes

**Found by** a model tester of the storage nodes.

**Symptom.** With one of three storage nodes in a crash loop, or paused most of the time, commits failed after 31 s with `quota_exceeded`. They succeeded while it was dead.

**Cause.** Under pressure, the log left a replica behind only after 2 s without progress. Any advance counted, and so did the repeated report after a restart.

**Fix.** From three quarters of the backlog limit on, two durable replicas suffice at once.

**Rejected.** A minimum rate of progress is another threshold that a faulty node can stay just above.

**Test.** `commit_without_waiting_for_a_slow_replica` and `commit_without_waiting_for_a_restarting_replica` in `crates/node/tests/faults/segment_replicas.rs`.

**Cost.** A bulk load can leave a healthy replica behind, which then needs a repair.
