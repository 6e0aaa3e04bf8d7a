# Replication: library, WAL and rejoin safety

Figures come from `examples/measure_replication.rs` in a release build: three processes, loopback TLS, 32 cores.
**Other jobs kept the load average between 60 and 140 and shared the disk**, so only large differences mean anything.
Variants ran alternately, three times each, and all runs are listed. CPU is the sum of the three processes.

## Library

openraft 0.10, because it is maintained; raft-rs was last released in 2023 and carries an advisory. An earlier
in-process comparison had raft-rs ahead with many small groups (200,000 against 75,000 commits/s at 32 groups of 8), so
the design makes entries few and large, and keeps reads out of openraft's core task.

A profile of one client put 64% of the CPU in the kernel, mostly context switches and the disk. `strace` counted 4
socket writes per commit, the minimum for two followers, but 23 `futex` and 10 `epoll_wait` calls. With the WAL on tmpfs
an entry costs 320 to 480 µs on two threads per process and 280 to 320 µs on one. The remaining cost per entry is thus
mostly wake-ups between tasks and threads, and batching is what divides it.

| Change | Without | With | Kept |
|---|---|---|---|
| Send no append that only announces a commit (1 client, tmpfs, CPU per commit) | 562, 485, 588 µs | 477, 319, 372 µs | Yes. Invisible on the real disk and with 64 clients |
| A read round asks only the previous round's quorum, and the rest after 2 ms (CPU per round) | 110, 119, 105 µs | 62, 66, 70 µs | Yes. p50 fell from 74 to 48 µs |
| All groups' heartbeats at the same instants (64 idle groups, cores) | 0.24, 0.13, 0.18 | 0.095, 0.097, 0.099 | Yes |
| Skip openraft's 1 µs sleep before it reports a sync, which Tokio rounds up to 1 ms (64 clients, tmpfs, p50) | 381, 446, 439 µs | 556, 416, 399 µs | Yes, on reasoning only: I expected a clear gain and saw none |

Partly filled entries in flight, with 64 clients on the real disk:

| Limit | p50 (ms) | CPU per commit (µs) |
|---|---|---|
| 1 | 2.5, 2.3, 2.3 | 40, 31, 34 |
| 2 | 2.5, 2.7, 3.2 | 42, 32, 44 |
| 8 | 2.8, 2.8, 2.6 | 52, 43, 39 |

The default is 2, although 1 is slightly better here. Closed-loop clients arrive together, which favours 1; with
independent arrivals a command would wait for the whole previous round trip. That is reasoned, not measured.

Reads do not use openraft's ReadIndex, which passes through the core task and a heartbeat worker on the leader and the
core task of every follower (not measured). A follower's connection task answers with its term instead. My first
argument for not waiting on an index had a hole: a deposed leader could apply an entry before its successor and show it
to a reader. openraft's relaxed-read mode closes it, by letting no follower apply ahead of the leader.

Still open: idle CPU grows with the group count, by about 1.3 ms per group and second across the cluster. One heartbeat
per pair of nodes would remove that, but openraft's follower lease is per group.

## WAL

- **Direct, 4 KiB-aligned batches in pre-zeroed segments.** Write and sync of 4 KiB had measured 128 µs this way, 138 µs
  buffered, and 300 µs in a growing or `fallocate`d file. No write touches a synced sector, and a failed sync is
  repaired by writing the same buffer again. The cost is 4 KiB for the smallest batch.
- **Recycled segments are not zeroed again**, which would double the bytes written. Headers carry the segment number and a
  random disk ID, so old content and user data never pass as a batch.
- **Torn or corrupt.** A batch is written only after its predecessor is synced, so any later header proves corruption.
  The last batch has no such witness, and the high-water mark covers it.
- **One retention window** instead of a snapshot trigger per group plus a rule for idle groups. An entry that leaves the
  window is purged, after a snapshot if necessary. Rewriting an idle group's entries at the head was rejected by
  reasoning: a crash in the middle would need its own recovery rules.
- **Paced snapshots**: 1 MiB, then a 2 ms pause. With 1 MiB commands, one run without large snapshots gave 219/s (p99
  179 ms) and one with 300 MB snapshots 265/s (p99 76 ms): the noise exceeds the effect. Unpaced writes were not tried.

## Rejoin safety

A replica that forgets an acknowledgement or a vote can lose commits, and a disk cannot show that it is old. Two cases
must still recover unattended: two of three processes die and one returns, and the whole cluster loses power. These
options were compared by reasoning.

| Option | Why it is not enough |
|---|---|
| Bar the replica from elections | It still acknowledges a deposed leader |
| A new Raft ID at every start | Fails both cases, and costs a snapshot per restart |
| A start counter that peers remember | Misses a copy that was taken during the same run |
| Ask all peers at every start | Fails the first case |
| A high-water mark in tmpfs | Gone after a power loss |

The last two cover each other. Within one boot the mark decides, for one write to tmpfs per sync; tmpfs makes a boot ID
unnecessary. After a reboot the replica asks its peers and gets a *fence*: it adopts their highest term, and refuses
candidates that lack their latest entry. Admitting only replicas that already hold that entry would not work, because
after a power loss under load only one of them does.

Further decisions:

- A replica that is known to be stale keeps its files until a leader with a confirmed quorum replaces it. Discarding at
  startup would destroy a cluster that was restored from a backup.
- Founding has two phases. With one, A and B can commit before C has heard of the group; if both are then wiped, all
  three report that they never held it.
- The override has one meaning, "become the only voter", because that ends every kind of wait.

Quorum time first aged each follower's clock report from its arrival. It then trailed the true time by the network
delay, and the simulator found commits dated before their request in 26 of 30 seeds. A report now gives an interval,
from the request to the response, and the leader's own clock is used whenever it lies inside the majority's.

### A reboot while a member is absent

After all members lose power and one does not return, the others wait. No protocol can avoid that within the stated bounds, which allow
any partition together with a minority of rolled-back disks. Take members A, B and C, and two executions:

1. All three hold the log L. C is destroyed, and A and B reboot.
2. All three hold L. B is cut off, and A and C commit x. All lose power. A returns with an earlier copy of its disk, and C is cut off.

A and B have the same disks in both, and receive the same messages. If they continue in the first, they continue in the second, and
lose the acknowledged x although only one disk failed. A timeout does not help, because a partition can outlast it.

In general, with 2f + 1 voters of which a are absent, s known to be stale and u unverified, a quorum can have left no witness exactly
if a + s + min(u, f - s) > f. The opposite holds only if f + 1 voters are verified, or if a = 0 and s <= f, which is the rule of
`compute_fence`. A test compares the two for every combination of 1, 3 and 5 voters.

| Other evidence (reasoned) | Why it fails |
|---|---|
| A clean-shutdown marker or a boot counter | It is rolled back with the disk, and a power loss writes none |
| Storage nodes or query nodes as witnesses | They learn of x after its acknowledgement, and may not have. Making them learn before adds a second synced round to every commit |
| The controller declares C lost | It knows only that C is silent, as in the second execution |
| The controller records who is in sync, and the leader waits for those | Every change of the quorum would need a controller commit, and the controllers have the same problem |
| A counter in a TPM or a cloud volume's generation | Would work, but needs hardware that a node cannot assume |

What does tell the executions apart is the knowledge that C's disk is gone: A's cannot then be old as well, within the bounds. Starting C
on an empty directory states exactly that, and loses nothing. The override is for an address that cannot be reused.

Testing the override for this case found a fault. The leader changed the voters only once every member had a replica, so with C still
absent B stayed a learner, and commits were acknowledged from A's disk alone. Survivors are now promoted as they catch up.

### Do the tests notice?

Each check was disabled in turn. Three of the seven survived the first 31 tests, because every scenario let the intact
node win the race. Tests that give that node a failing disk, so that it answers but cannot lead, now catch them.

| Disabled check | First 31 tests |
|---|---|
| High-water mark | 3 failed |
| Distrust after a reboot | 2 failed |
| The read round | At least 2 failed |
| The term comparison in a read round | Only the random-fault test failed |
| The fence on votes | None failed |
| The fence on the term | None failed |
| The second phase of founding | None failed |

The random-fault test passed 100 seeds (`SEED_COUNT=100`).

## Scrubbing

A bit that flips in a WAL or snapshot was found only by a restart or by a lagging follower's read, so damage could collect on a majority
and appear all at once after a power loss. One simulator seed in 10,000 lost its quorum that way. The options were compared by reasoning.

| Repair | Verdict |
|---|---|
| Declare the replica stale, as a restart does | Takes a member with a correct state out of its quorum, for every group on the node. Fatal for a sole member, or for damage on a majority |
| Fetch the entries from a peer and write them in place | A batch mixes groups with different peers, and a write to a synced sector can tear |
| **Snapshot the state in memory, purge the entries, remove the segment** | Needs no peer, reuses compaction, and is harmless after a false alarm, so a read error can count as damage |

The price is one snapshot per group, and a snapshot transfer to any follower that lags behind the damaged segment. Checking only the
entries' own checksums would not be enough: recovery also rejects a damaged header, vote or purged entry. The scrubber opens each file by
name, because a handle keeps a removed file readable. The test damages each kind of file on every member at once, and then cuts the power.

## Where the high-water mark lives

The first version wrote `/dev/shm/pagefork-<disk ID>.mark`. That had two faults. Every test cluster left six files, 1,700
within an hour. And the name was public and survived a reboot, so another user could create the file first: unreadable,
to stop the node; with a high sequence number, to make it declare its disk stale; or as a symbolic link.

| Option | Verdict (reasoned) |
|---|---|
| A directory per user ID | Its name is predictable too, so an ownership check only turns the forgery into a refusal to start |
| `/run` or `$XDG_RUNTIME_DIR` | Needs root or a login session |
| Marks of temporary clusters inside their directory | Puts a write to a journaled file system on the commit path of the benchmarks, which production does not have |
| **A name derived from the join secret, the address and the boot ID** | Nobody else knows it before it exists, and afterwards the sticky bit protects it |

The name starts with a prefix per cluster, by which a temporary cluster removes its marks. `up` and `node` never do.

## Election timeouts that allow for one split vote

The test that commits resume within a second passed its 20 seeds until an unrelated change moved the schedule; then one
took 1,028 ms. With 400 seeds, about 6% of failovers needed a second term, and every miss was one of those.

| Election timeout | Median | Slowest | Split votes | Over 1 s |
|---|---|---|---|---|
| 200 to 350 ms | 618 ms | 1,028 ms | 23 | 3 |
| **175 to 300 ms** | 534 ms | 888 ms | 20 | 0 |
| 150 to 300 ms | Refused by `openraft`, as too close to the heartbeat interval | | | |

These are virtual times. The price is that a leader that stalls for 475 ms, instead of 550 ms, can be replaced.

## The first failover run

With `--tenants 20 --data-megabytes 400 --rate 100 --fault-seconds 4 --lifetime-scale 0.6`, one run of a development build
on a shared 32-core machine at a load average of about 30 verified 11,282 jobs without an error:

| Fault | Worst second's p99 page read | Worst second's p99 commit | Longest commit gap |
|---|---|---|---|
| None | 15 ms | 57 ms | 61 ms |
| Storage node killed, paused | 20 ms, 20 ms | 79 ms, 83 ms | 97 ms, 101 ms |
| Log leader killed, paused | 8 ms, 100 ms | 442 ms, 405 ms | 659 ms, 619 ms |
| Controller killed, paused | 50 ms, 50 ms | 89 ms, 71 ms | 120 ms, 113 ms |
| Storage node lost: 18 segments, 232 MB, restored in 2.5 s | 50 ms | 47 ms | 75 ms |

The controller runs were as slow before their fault as during it, and the run without a fault also misses the commit
limit, so this run cannot show whether the 20 ms limits hold.

## Two replicas forced recovery at once

A change of timing in the RPC layer made a test lose commits that were acknowledged after a forced recovery. Both survivors had waited their
5 s. The first forced recovery, and while it restarted, the second ranked itself first and did the same. Each led the group alone, and one then
erased the other. A replica now forces recovery only after it has ranked first for 3 s, and the failing schedule passes. Survivors that cannot
reach each other can still both continue, which is why the override is the operator's decision. That timer also failed, and
[forced-recovery.md](forced-recovery.md) describes what replaced it.

## Throughput and CPU time

```sh
# Not run by the tests: it needs a release build.
cargo run --release -p pagefork-replication --example measure_replication -- --clients 64
```

Three processes of two threads each, with TLS over loopback and one shared virtio disk, on a 32-core AMD EPYC guest.
Other jobs kept the load average between 60 and 140, so latencies are upper bounds. CPU is the sum of all three
processes. Ranges span three runs.

| Arguments | Per second | p50 | CPU per operation |
|---|---|---|---|
| `--clients 1` (1,000 B) | 310 to 610 | 1.1 to 1.6 ms | 970 to 1,150 µs |
| `--clients 64` | 13,500 to 15,600 | 2.5 to 3.2 ms | 32 to 44 µs |
| `--clients 256 --groups 4` | 38,500 | 6.1 ms | 21 µs |
| `--clients 8 --command-bytes 1048576 --seconds 8` | 219 | 30 ms | 5.8 ms |
| `--operation read` | 14,900 to 16,400 | 47 to 51 µs | 62 to 70 µs |
| `--operation read --clients 64 --groups 4` | 225,000 | 187 µs | 3.4 µs |
| `--clients 0 --groups 4` | | | 0.016 cores |
| `--clients 0 --groups 64` | | | 0.10 cores |

## Disks and snapshots in 0.2.0

- A node with less than 64 MiB of free disk space hands over leadership and stops retaining applied entries. While the leader
  or a majority is in that state, commits, forks and resets are refused. Deletions of branches and the other small records are
  accepted. So are, while the partition's backlog is under 1 MiB, SQLite's deletions and PostgreSQL's commits of up to 256 KiB; PostgreSQL then refuses
  writes other than `DROP` and `TRUNCATE`. These records have at least 8 MiB of preallocated WAL (2,048 syncs) less what was written before the next check of free
  space, 100 ms later. The file `reserve` holds the space for the snapshots that let the WAL reuse its segments.
- While a write or sync fails, the node refuses entries, hands over leadership and retries every 100 ms.
- An entry carries the leader's time if a majority of the clocks confirms it, by reports of the last 50 s. Otherwise the leader takes the latest time that a majority
  allows, and waits until that time has certainly passed. It refuses the entry if the wait would exceed 500 ms, or if most clocks are further than that from the time.
- A replica whose write has taken 5 s is reported as not ready, and hands over leadership. A follower that stays behind the WAL retention for 2 s gets a snapshot.
- A snapshot is encoded in memory, one at a time per node. One that exceeds the free disk space is built again from the later state.
- A group without a quorum takes no snapshot of its uncommitted entries, so the node's WAL grows until that group recovers. The entries of a
  partition that the cluster map no longer lists are copied to the end of the WAL instead, and so are those of a waiting replica unless the disk is low on space.
- A node that reboots with a full disk cannot record its verification, so it repeats it at each restart until space returns.
- After a reboot, old copies on a majority of the members cannot be detected. Nor can a virtual machine that is reverted together with its
  memory, so revert only its disk.
