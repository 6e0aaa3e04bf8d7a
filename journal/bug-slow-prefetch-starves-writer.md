# A writer on a slow link lost its lock in every attempt

**Found by** a model tester of the lock and index fixes.
At 20 Mbit/s, 6 of 6 transactions that scanned 64 MB got `SQLITE_BUSY` beside one write a second.

**Cause.** Any request older than 2 s counted as a stall, also a prefetch that waited while other reads completed.

**Fix.** Any successful read of the snapshot is progress. A failed or cancelled read is not.

**Open.** A writer still loses its lock if none of its pending reads completes for 2 s, as in a scan at 3 Mbit/s:
`slow_read_loses_write_lock`. Without the check, [one cut node blocks all writers](bug-storage-cut-blocks-other-writers.md).

**Test.** `count_only_successful_reads_as_progress` in `crates/client/src/snapshot.rs`.
