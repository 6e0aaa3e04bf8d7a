# After a restart, a failed flush counted as durable

**Found by** a model tester of durability.

**Symptom.** Manifest syncs failed with `ENOSPC`, the storage nodes restarted, and then lost power. An acknowledged row was gone.

**Cause.** `Store::open` read the unsynced record from the page cache, and only warned when it could not write a snapshot. The node reported the record as durable, and the log trimmed it.

**Fix.** No loaded segment reports a durable LSN until this process has synced its manifest entry: by a new snapshot, or else by writing the log's last record again and syncing it and the directory.
The second way needs no space, so nodes that restart on full disks can still be drained.

**Rejected.** Refusing to start would end reads on a full disk. A sync without the rewrite proves nothing, because a failed sync can leave the pages marked as clean.

**Test.** `report_no_unsynced_flush_as_durable_after_a_restart` in `crates/store/storage/tests/node/reports.rs` crashes a flush at each of its writes and syncs.

**Cost.** A node that restarts while its syncs fail counts as no durable replica until one succeeds. It still serves reads.
