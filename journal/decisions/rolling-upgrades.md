# Rolling upgrades

## Problem

Every upgrade stopped the cluster, and the first start of a new binary made the directory unreadable to the old one.

## Decision

This release has only cluster version 1. It holds what a later release cannot add to it afterwards: the version in the map, the refusal of a node or a directory that does not
fit, and `cluster finalize`. The rules for that later release are in [Versions](../../docs/internals/versions.md).

| Option for `finalize` | Result |
|---|---|
| Raise the version when the heartbeats show that all nodes support it | Not built. A node can be rolled back between its heartbeat and the entry. It would acknowledge new commands as opaque bytes, and fail when it applies them |
| Exchange the active version in each handshake | Not built. Open connections would have to close at the change |
| **Each node first writes the version to its directory** | The rolled-back binary exits at its start. The simulator races the two at 24 delays, with a controller's crash |

After a `finalize` that fails halfway, some nodes can no longer be rolled back, so its error is `outcome_unknown`.

## What the first design, in ae7a9c49, lacked

| Gap | Change |
|---|---|
| A log leader installed its newest rules at once, which an older follower cannot apply | The cluster version selects the rules |
| A tenant could then move from a partition with the new rules to one whose map is late | The target installs the source's rules first |
| A new stored field needed a format version, which a replica records at its start | [A field takes no bytes until a new rule sets it](stored-extensions.md) |
| A release could drop old cluster versions, although it must open all old data | A release has only a newest version |
| No two binaries had differed in more than that number | See below |

A reverted VM, with the old binary and an old disk, once kept running on its cached map, and was even elected. A node now exits when it receives a map with an unsupported
version. It still runs until then, which is normally one heartbeat.

## Two real versions

[rolling-upgrades.patch](rolling-upgrades.patch) makes a next release from the commit that added this file. Its cluster version 2 has another request for page reads, a new rules version and a new field in
the catalog's snapshot. `bench failover --faults rolling-upgrade --next-binary` upgrades 11 nodes, rolls them back, upgrades them again and finalizes: 33 restarts.

The builds were `dev` builds, with 20 MB of data, on a machine whose load average was between 40 and 275. The times are therefore upper bounds.

| Engine, jobs/s | Failed jobs | Longest gap of a counter on each partition, ms | Slowest commit of a job, ms | Stolen time |
|---|---|---|---|---|
| SQLite, 50, on 26 shared cores | 0; 0 | 198; 56 | 253; 82 | 0%; 0.5% |
| SQLite, 50, on 6 cores | 0 | 573 | 3,004 | 10% |
| PostgreSQL, 4, on 26 shared cores | 0; 6; 1 | 282; 902; 295 | 2,092; 2,699; 2,591 | 5%; 5%; 0.1% |
| PostgreSQL, 2, on 6 cores | 1; 0 | 182; 83 | 271; 154 | 0.2%; 0.1% |

The SQLite run on 6 cores was overloaded: its p99 commit exceeded 600 ms before the first restart. **PostgreSQL kept the second only in the two runs on its own cores,** whose slowest commits
without restarts took about 90 and 30 ms. The runs on shared cores had no such control, so they do not show whether the restarts or the other programs caused their 2 s. All runs precede the removal of FUSE.
Each single error was a session that its stopping node ended. The six name an expired, deleted or lost branch: lifetimes were scaled by 0.3, which leaves a job only 3 s before its TTL.

Two controls show that the benchmark can fail. With the new request sent regardless of the version, reads failed during the rollback. With the new rules installed regardless of it,
a rolled-back log node could not decode its log, and the upgrade stopped.

`fault-test --seed 5 --duration 70 --rotate-secret --next-binary` had no violation, with 19 faults and 14 rotations.

A model tester then rebuilt old nodes from a mixed cluster, finalized during 99 tenant moves and on a full disk, and forced a recovery of the controller. Nothing was lost.

## What stands in the way

- CI builds one binary. It runs two rules versions in the simulator, and the restarts under the branch job, but no two protocol versions. From the next release on, it can use the previous binary.
- Nothing compares the messages of two releases, so a changed message that the benchmark and the fault test never send goes unnoticed.
- A forced recovery of the controller can lose the raised version. The previous release can then join on an empty directory, until `finalize` is repeated.
- A PostgreSQL instance does not move. Its node stops it, and the next login starts it elsewhere, so that statement waits for a shutdown and a start.
