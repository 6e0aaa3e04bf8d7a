# A replica that waited to rejoin filled its node's disk

**Found by** a model tester of the known issues. A rebooted log node waited in one partition while another's tenant wrote 700 MB. Its disk filled, and those commits failed.

**Cause.** A waiting replica runs no Raft and cannot purge, so its entries kept every later segment of the shared WAL.

**Fix.** Its expired entries are copied to the end of the WAL, like those of a partition that has left the map. A node that is low on space copies
none, because every replica waits after a restart, and the copies could take the WAL's last space.

**Test.** `disks::trim_the_wal_beside_a_waiting_group_with_members` in `crates/store/replication`, which kept 68 segments before the fix.

**Cost.** The WAL keeps up to three times the size of the waiting entries, and writes them again once per that window.
