# A writer on a slow link lost its lock in every attempt

**Found by** a model tester of the lock and index fixes.
At 20 Mbit/s, 6 of 6 transactions that scanned 64 MB got `SQLITE_BUSY` beside one write a second.

**Cause.** Any request older than 2 s counted as a stall, also a prefetch that waited while other reads completed.

**Fix.** Any successful read of the snapshot is progress. A failed or cancelled read is not.

**Open.** A writer still loses its lock if none of its pending reads completes for 2 s, as in a scan at 3 Mbit/s:
`slow_read_loses_write_lock`. Without the check, [one cut node blocks all writers](../storage/storage-cut-blocks-other-writers.md).

**Test.** `count_only_successful_reads_as_progress` in `crates/store/store-client/src/client/snapshot.rs`.

**Fixed later.** A part of a bulk response from one of the read's replicas now counts as progress. The script then passed at 3 Mbit/s, and
`keep_the_lock_while_a_bulk_read_crosses_a_slow_link` in `crates/testing/simulator/tests/faults` replaces it. Counting answered pings lost, because a replica with a stalled disk answers them too.
Other reads on the same connection also count, so a stalled bulk read beside a scan can keep its lock until its timeout of 10 s:
`expect_failure_another_scan_keeps_the_lock_of_a_stalled_reader`.
