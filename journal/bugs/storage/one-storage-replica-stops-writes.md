# With one storage replica, writes stop once the backlog is full

**Found by** a model tester of durability. **Open.**

**Symptom.** With two of three storage nodes down, commit 52 of 1 MB failed with `quota_exceeded`.

**Cause.** A record leaves the backlog only when two replicas hold it, and the backlog is in memory.

**Options**, neither of which was built. Trimming at one replica would let one disk lose acknowledged commits. A backlog on the log's disks would be safe, and would postpone the limit.

**No complete fix exists.** A commit must be on two machines, and with one storage node only the log can be the second. Its capacity is finite, in memory or on disk.
Of the two promises, the one that protects data stays, and docs/reference/guarantees.md now states the limit.

**Test.** `tests/known_issues/one_storage_replica_stops_writes.py`.

**The error.** Its message names the storage replicas, and excludes the quota settings. Its code stays `quota_exceeded`, by which clients recognize backpressure.
