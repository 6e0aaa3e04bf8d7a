# The status missed an idle node's stalled disk, failing flushes and a cut between followers

**Found by** a model's review of earlier fixes. `--safe-to-stop` approved the stop of a needed peer, or refused it while the status listed no problem.

**Cause.** A stall showed only during a write. A storage replica counted although its flushes failed. The followers' probes served only `--safe-to-stop`.

**Fix.** For each status, every ready voter must sync an empty WAL batch within 1.2 s. A storage node is required unless two other complete replicas can flush.
Ready followers that cannot reach each other are the problem `link_cut`.

**Tests.** `disks::report_an_idle_voter_with_a_stalled_disk_as_not_ready` in `crates/store/replication` failed before the fix. The simulator has
`refuse_the_stop_of_a_storage_node_whose_peer_cannot_flush` and `refuse_the_stop_of_a_leader_whose_followers_cannot_reach_each_other`.

**Cost.** A status writes up to one batch for each replica. A voter whose syncs take over 1.2 s is not ready, so moves of tenants and partitions wait for it.
