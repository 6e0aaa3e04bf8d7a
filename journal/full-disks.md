# Full disks

## Problem

The way out of a full disk is to delete branches, and a deletion is a log record. Reading the code showed two dead ends.

- A log node refused entries only once a WAL write had failed. From then on it refused deletions too.
- Storage nodes that cannot flush reject records when their memory is full, while the log accepts more, up to its own
  larger backlog limit. A read waits for its segment's last write, so acknowledged data made the segment unreadable.

## Options

The options that lost were reasoned about, not built.

| Option | Verdict |
|---|---|
| A ballast file that is deleted when the disk fills | Whatever filled the disk takes the freed space too |
| A second WAL for deletions | Two orders of records for one Raft log |
| The leader checks only its own disk | Two full followers use up their WAL under a leader that has space |
| A replicated "disk full" flag, with refusal by the catalog | A prompt refusal, but every refused write first occupies the WAL that it should protect |
| **Refuse before proposing, from reported free space** | Chosen |

Each log node checks its free space every 100 ms and reports it with every append response. The WAL already prepares
its next segment when the current one is half full, so half a segment is always allocated, and no new reserve file was
needed. Storage nodes report with their status, and the leader refuses page writes to a segment unless two replicas have
space. One full disk stops nothing.

The refusal is `Unavailable` and not `StorageFull`. An earlier attempt of the same request may be in the log, and only a
retryable error keeps the client's "outcome unknown" state. The price is that the caller sees the refusal after the 10 s
of retries.

## Limits

If another process takes all free space at once during a bulk load, the writes of the next 100 ms can use up the
allocated WAL. A storage node with no free space at all cannot rewrite layers, so a deletion frees only whole files.
Forks that are refused on full log disks would have been harmless to storage, but at 5,000 a second they would use the
reserve within a second.
