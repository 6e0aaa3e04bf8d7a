# One follower's stalled disk filled the other log nodes' disks

**Found by** a model tester of the core.

**Symptom.** With one log node's file system frozen, the WALs of the other two grew until every commit failed with `storage_full`.

**Cause.** An append has no timeout while its node answers pings, and `openraft` postpones a purge of entries that are in flight.

**Fix.** Once a purge has waited for 2 s, the leader fails the appends to each follower that still needs those entries, and that follower later gets a snapshot.
A timeout per append lost, because it misses a follower that answers in time but is slower than the writes.

**Test.** `disks::trim_the_wal_while_the_disk_of_a_follower_is_stalled` in `crates/store/replication` failed before the fix.

**Cost.** A follower that stays behind the WAL's retention for 2 s needs a snapshot.
