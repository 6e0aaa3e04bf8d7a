# A slow or restarting storage node stopped writes

**Found by** a model tester of the storage nodes.

**Symptom.** With one of three storage nodes in a crash loop, or paused most of the time, commits failed after 31 s with `quota_exceeded`. They succeeded while it was dead.

**Cause.** Under pressure, the log left a replica behind only after 2 s without progress. Any advance counted, and so did the repeated report after a restart.

**Fix.** From three quarters of the backlog limit on, two durable replicas suffice at once.

**Rejected.** A minimum rate of progress is another threshold that a faulty node can stay just above.

**Test.** `commit_without_waiting_for_a_slow_replica` and `commit_without_waiting_for_a_restarting_replica` in `crates/testing/simulator/tests/faults/segment_replicas.rs`.

**Cost.** A bulk load can leave a healthy replica behind, which then needs a repair. A model tester measured this with four insertions of 100 MB and `--memory-budget 256MiB`, on a loaded machine. In 5 of 5 runs, 17 to 64% of the status samples reported segments that lack a replica, for up to 15 s after the load. Before the fix (c30446d), 0 of 4 runs did. With the default budget of 1 GiB, neither build showed it in 3 runs each. The build with the fix was an optimized development build, and c30446d a release build.
