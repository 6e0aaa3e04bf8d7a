# A restarted Raft instance acknowledged entries that were not synced

**Found by** a model that read the supervisor, and confirmed in virtual time. One of three voters was down, and another's WAL write had stalled.
A read error ended that follower's Raft instance. Its successor acknowledged the stalled entry, so the leader committed an entry that only its own disk held.

**Cause.** The log in memory outlives a run, and includes queued writes. `openraft` takes the log and the vote that it starts with as durable.

**Fix.** `Replica::start_raft` flushes the WAL first, which covers every reason for a restart.

**Test.** `disks::acknowledge_no_unsynced_entry_after_a_restart_of_raft` in `crates/store/replication`, which failed before the fix.

**Cost.** A replica starts Raft only once its node's queued WAL writes have succeeded.
