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

## The error code

An earlier attempt of the same request may be in the log, so the leader's refusal covers only the attempt that it answers.

| Option | Result |
|---|---|
| `Unavailable`, which the client retries (the first version) | Safe, but the caller waited for the 10 s of retries and got a 503 |
| The leader looks the request ID up before it refuses (reasoned) | Misses an attempt that is proposed but not applied, or still in the network |
| **`StorageFull`, which the client takes as final only if every other attempt was definitely refused** | A 507 after one round trip. Otherwise it retries as before, and ends with the real outcome or `OutcomeUnknown` |

Only the client knows how many attempts it has made, so the decision is its own. A leader that is the only node without space
still answers `Unavailable`, because it is about to hand over leadership. So does one whose quorum has lacked space for under
300 ms: a test that freed one log disk while it filled another got a 507 from the first one's outdated report.

## Limits

If another process takes all free space at once during a bulk load, the writes of the next 100 ms can use up the
allocated WAL. A storage node with no free space at all cannot rewrite layers, so a deletion frees only whole files.
Forks that are refused on full log disks would have been harmless to storage, but at 5,000 a second they would use the
reserve within a second.

## A reboot with no free space

A rebooted replica enabled its elections only after it had rewritten its identity file, which needs a new block. With no free
space on a majority, no leader was elected, so not even reads worked (`read_and_delete_after_a_reboot_with_no_free_space`).
That write only lets a later restart in the same boot skip the verification. The replica now counts as verified at once, and
retries the write in the background. A file rewritten in place, or a ballast file, was therefore not needed.
