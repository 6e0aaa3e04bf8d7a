# Sums over the partitions missed a moving tenant

**Found by** a model tester of quorums and of tenant moves. A storage node deleted the quarantined files of a segment without a complete replica. `--safe-to-stop` approved a required node in about 10% of calls
beside repeated moves, and `cluster drain` returned early.

**Cause.** No catalog lists a tenant between its `Commit` and its `Activate`, and the partitions answer at different times. Only `cluster remove` had a guard.

**Fix.** All callers use `Cluster::count_segments`. It reads each partition's arrivals and departures again after the counts, and repeats for up to 2 s until none has changed and no copy is incoming.
Otherwise the status has the problem `tenant_moving`, and every storage node counts as required.

**Test.** `segment_counts::count_the_segment_of_a_moving_tenant_once` and `keep_quarantined_files_while_their_tenant_moves` in `crates/testing/simulator/tests/faults/tenant_moves` failed before the fix.

**Cost.** A status takes one more round trip to each partition. `GET /v1/top` had [its own fix](top-omits-moved-tenant.md).
