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

[rolling-upgrades.patch](rolling-upgrades.patch) makes a next release from 59a1088b. The runs of this section used its earlier form, on the commit that added this file. Its cluster version 2 has another request for page reads, a new rules version and a new field in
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

## Both engines, without FUSE

These runs upgraded 59a1088b to the same commit with the patch, rolled it back, upgraded it again and finalized: 33 restarts, and cluster version 1 to 2. Both were release builds without LTO.
The 11 nodes and the generator had 8 cores of a VM whose other cores were compiling, and shared its disk. There were 200 MB of data, and lifetimes were not scaled.

```sh
pagefork bench failover --faults rolling-upgrade --next-binary NEXT --data-megabytes 200 --rate 100 --tenants 50 --seed N
pagefork bench failover --faults rolling-upgrade --next-binary NEXT --data-megabytes 200 --rate 10 --tenants 10 --seed N --engine postgres
```

The limits are no failed SQLite request, and no commit over 1,000 ms. The counters are SQLite tenants in every run. These are all runs, and none had a wrong answer.

| Engine, seed | Stolen time of the VM | Verified jobs | Ended sessions or failed requests | Refused forks | Longest gap of a counter, ms | Slowest commit of a job, ms |
|---|---|---|---|---|---|---|
| SQLite, 1 | 6.0% | 5,620 | 0 | 0 | 188 | 225 |
| SQLite, 2 | 0.9% | 5,528 | 0 | 0 | 162 | 161 |
| SQLite, 3 | 6.0% | 5,659 | 0 | 0 | 68 | 353 |
| PostgreSQL, 1 | 2.8% | 1,510 | 1 | 0 | 187 | 309 |
| PostgreSQL, 2 | 2.0% | 1,499 | 0 | 0 | **1,045** | 993 |
| PostgreSQL, 2 | 6.4% | 1,495 | 4 | 0 | 335 | 659 |
| PostgreSQL, 1 | 20.7% | 1,285 | 5 | 221 | 964 | **1,469** |
| PostgreSQL, 3 | 22.2% | 1,500 | 2 | 80 | 567 | **1,500** |
| PostgreSQL, 2 | 20.6% | 1,269 | 11 | 219 | 893 | **1,577** |

SQLite met both limits three times. With PostgreSQL no counter's request failed, and each failed job had lost its session at a query node's stop, which the manual allows.

The three runs with a fifth of the time stolen say little about upgrades. Their p99 commit was 70 to 690 ms before the first restart, against 10 to 24 ms in the first two PostgreSQL runs,
and one had its slowest commit after the last restart.

**The gap of 1,045 ms is unexplained.** It was the only stall of its run, about when a query node ended its wait and stopped all its instances at once, on cores that the log nodes share.
That suggested a limit on concurrent stops. A repetition of the seed recorded the nodes' logs, the time of a separate `fdatasync`, and the stolen time of the 8 cores every 0.5 s.
Its six stops took 0.7 to 1.2 s until the next start, and its slow seconds lay elsewhere, the slowest in a second with 32% to 40% stolen. So the guess was not confirmed, and nothing was changed.

Four more runs upgraded a release build of 67c9a93d, two at a time and beside the test suite, with 9% to 11% of the time stolen. With PostgreSQL the slowest commits took 314, 219 and **1,099** ms, and 1, 1 and 2 jobs failed.
With SQLite, 51 forks were refused and one commit took **6,250** ms. The causes were not examined, so **the limit of one second is not established.**

## What stands in the way

- CI builds one binary. It runs two rules versions in the simulator, and the restarts under the branch job, but no two protocol versions. From the next release on, it can use the previous binary.
- `cargo xtask tidy` [compares the serialized types](release-0.2.0.md#pinned-layouts) with those of the last release, but not when they are sent. A new variant that is sent too early goes unnoticed unless the benchmark or the fault test sends it.
- A forced recovery of the controller can lose the raised version. The previous release can then join on an empty directory, until `finalize` is repeated.
- A PostgreSQL instance does not move. Its node stops it, and the next login starts it elsewhere, so that statement waits for a shutdown and a start.
