# The cluster simulator

## Problem

The guarantees concern rare interleavings: a power loss between a write and its fsync, a replica that returns with an old disk
while another is cut off, garbage collection racing a fork. Tests on real processes reach few of them and cannot repeat one.
Leases, stage timeouts and the retention grace period also need minutes of time per test.

## Scheduler: turmoil or our own

The first plan was turmoil 0.7.2. We read its source and ran two experiments.

| | turmoil | Our own |
|---|---|---|
| 14 hosts with a 100 ms timer each, 100 s of virtual time, three runs | 3.23, 3.29, 3.11 s (its default 1 ms tick) | 0.216, 0.206, 0.192 s (1 ms, doubling to 8 ms while the network is idle) |
| A byte written during a 1 s partition (run) | Dropped, and the stream delivered nothing in the 60 s after the repair | Held and then delivered, as TCP retransmission does |
| Pausing a host (read) | No API | The process is not stepped; its clock jumps on resume |
| Crashing a host from the async test body (read) | Only between steps, through `&mut Sim` | Any time, also between two disk operations of one job |

A longer tick would make turmoil as fast when idle, but it is fixed, so it would also stretch every message. Its file system
shims `std::fs`, while our nodes use an injected trait, and rollback, bit flips and a tmpfs were needed anyway. What remained of
it was the idea that we kept: one tokio runtime with a paused clock per process, which is what lets a crash drop every task that
`tokio::spawn` made. The scheduler is about 200 lines.

Replay needs `--cfg tokio_unstable`. Making every `select!` biased is not enough, because tokio's `watch` picks one of eight
wait lists at random (read in its source), and only the unstable `Builder::rng_seed` seeds that generator.

## Oracle

| Option | Verdict |
|---|---|
| A sequential model that predicts each response (reasoned) | Cannot run concurrent clients or handle an unknown outcome |
| A generic linearizability search (reasoned) | Ignores the LSNs that already give the order, and does not know retention or deadlines |
| Tag each commit attempt; check pages at once, and the tags offline | Chosen |

Each attempt stores a unique tag as the timeline's `engine_tag`, and its resulting pages are known before it is sent. A page read
is therefore checked exactly whatever became of any commit. The history check only has to decide which tag belongs at which
position. Branch records are serialized per tenant and retried under one request ID until the outcome is known, which keeps names
exact and tests the deduplication of retries.

## Do the checks detect bugs?

Each bug was planted temporarily in the product. The counts are failing seeds of 40 in mode `faults`, unless stated, measured
while the fault mix was still growing.

| Planted bug | Failing seeds |
|---|---|
| The WAL acknowledges without an fsync | 20 |
| A wiped replica keeps its Raft ID and votes | 20 |
| A rolled-back replica is trusted | 3 (0 before the scripted "majority forgets" sequence) |
| The log trims at the applied LSN, not the durable one | 4 |
| A read does not wait for its LSN | 10 (0 when only one of its two guards was removed) |
| A commit ignores its base LSN | 32 |
| Retries are not deduplicated | 9 |
| The storage manifest is not synced | 10 |
| The leader uses only its own clock | 1 |
| Lookups skip the quorum round | 4 of 60 (0 of 40 before the scripted "stale leader" sequence) |
| Garbage collection ignores leases | 5 in mode `model`; 0 in mode `faults`, where an outage excuses a lapsed lease |

Six of them are kept as patches in `crates/testing/simulator/planted-bugs/`. With the final fault mix, of 100 seeds that pass unpatched,
they failed 78 (no fsync), 55 (wiped replica), 3 (rolled-back replica), 12 (early trim), 33 (read does not wait) and 78 (unfenced
commit).

Wrong guess: that independent random faults would be enough. The first 30 seeds injected 1,047 faults and not one commit ended
with an unknown outcome, because a write is in flight for a few percent of the time. Most faults now start within 10 ms of a
write, and two planted bugs needed scripted sequences.

## Bugs found

| Bug | Evidence | Fix |
|---|---|---|
| A fork at timestamp t contained a commit sent after t. The quorum time aged each follower's report from its arrival, so it trailed by the network delay. | 26 of the first 30 seeds, without faults | Bound each report by its request and its arrival, and use the leader's clock if it lies within the bounds |
| That fix clamped to the upper bound, so one fast clock advanced the time by a round trip and ended TTLs early | 1 of 600 seeds | Fall back to the lower bound when the reports contradict the leader's clock |
| A retained timestamp in a tenant's first second was refused after 128 more commits, because the time index thinned away the creation entry | 2 of the first 200 seeds | Keep that entry |
| An identity file that was corrupted before its group was founded made the peers believe that the group existed, so they waited forever | 1 of 800 seeds | Ignore a corrupt identity in a directory without data |
| A commit applied just before its tenant was purged answered `OutcomeUnknown`, which the client retried for 10 s and then reported as an unavailable partition | 2 of 3,800 seeds | Answer without a tenant update, which the client does not retry |
| One replica returned a truncated page's old content. A read that resumed after a cache miss had passed the layer's first LSN, so it skipped the layer without applying its discards. | 1 of 6,000 seeds | Decide whether to skip a layer by the LSN at which its search began |

One seed in 10,000 failed on availability because nothing scrubbed a Raft replica's WAL. A flipped bit stayed unnoticed for 40 s,
until the replica became leader with another member cut off and read the entry. It then stopped as corrupt, and the group had no
majority until the other member returned. "Scrubbing" in [replication.md](replication.md) describes the fix.

In about 1 of 1,000 seeds, a segment whose layers had all been collected kept the retained set of its last collection, with 1,074
bytes where the check allows 1,024. The first guess, uncounted discards, was wrong. The sweep now replaces a set that is twice the
size of the current one.

## 10,000 seeds with an operator

A first run of 4,600 seeds, after draining and rebalancing were added, failed four times, and an earlier short one once.

| Failure | Cause | Fix |
|---|---|---|
| An idle storage node kept unused files | It had started on a full disk, and only a flush retried the manifest's snapshot | The periodic cleanup retries it |
| A partition waited forever for a running node | The node was still a voter, had lost its disk and had left the map, so it never opened the group | A status request opens the group |
| A node was removed after a refusal (twice) | Inferred: a delayed attempt ran after another had been refused | The refusal is `outcome_unknown` while another attempt is open |
| A TTL started 2 s late | A paused peer's slow response widened the tolerance for the leader's clock | The tolerance is at most 500 ms |

The last three fixes changed the schedules of most of those seeds, so the evidence for them is the next run. At `da82bd4`, seeds 0 to 9,999
passed except 8313, and so did the next 100. In 8313, a controller was reported removable and erased 150 ms before the group made it a voter.
A second controller then lost its disk, and the group waited for `--force-recovery`. No wrong answer was returned. The removal check
counted only voters, and now counts learners too. That fix follows from the log; the seed was not replayed with it.

## A review of three relaxed checks

Three checks had been relaxed to make seeds pass. A model that had not written them read their code later. Each excused more than its
cause explains, and two covered a fault of the system.

| Relaxation | What it also excused | Now |
|---|---|---|
| With one log replica unreachable and another's clock behind, no majority vouches for the time | Any lag, even a retention of an hour ending at once, from the first backward jump until the recovery. A 1 s error for the rest of the run after any jump. And, after any fault at all, deadlines that were 10 s early, against retention periods of 3 and 15 s | Only while the clock is wrong, plus 2 s, and never before the tenant's creation. Without a wrong clock, no deadline may be early |
| No bit flips in seeds with faults at the founding | Flips in every file of every role, for the whole run, in a third of the seeds | Those seeds spare either the identity files or the WALs |
| `OutcomeUnknown` without a fault when a commit races a purge | Any commit that overlapped a deleted tenant, purged or not | The commit must start before the final deletion ends, and end after the purge can start |

- **The time stopped** for as long as such a majority lasted, so a retention period that started then was shorter by the whole
  duration. A leader now counts on from an applied entry's time with its monotonic clock. The first attempt did so only when the
  reports contradicted the leader's clock, and its test failed with the slow node as leader: its own clock and an absent report agree.
  The lag remains after a restart, because replayed entries have an unknown age.
- **One corrupt identity file kept a group from being founded** if the node's WAL held another group's data. The earlier fix
  asked whether the directory was empty; it now asks whether any log or snapshot lacks an identity. With the WAL corrupt as well,
  one corrupt and two empty disks look the same whether or not the group ever existed, and waiting is right.
- The unknown outcome stays. It keeps the promise, and the commit's tenant no longer exists.

## Cost

A seed covers about 55 s of virtual time without faults and 90 s with them, and takes about 1.7 s and 3 s of one core in the
development profile, on a busy machine. The profile is flat: openraft's debug validation and tokio's timers lead it. Seeds first ran
on threads of one process, which reached 5 GB within 600 seeds. The likely cause is that
crash-only nodes never break their reference cycles. Each seed now has its own process, which also tests replay across processes.

## Exemptions that end with their cause

Three exemptions covered the whole run after the first fault, or any error during it. The planted bug "garbage collection ignores leases"
therefore failed no seed in mode `faults`.

Tying an exemption to the intervals of the injected faults was rejected by reasoning: faults overlap for most of the workload, so little would
have been checked. The checks use the history as evidence instead. An acknowledged record shows that its partition applied an entry, so every
earlier deadline has passed. Regular acknowledgements to one host show that it could have renewed its leases. With that, the planted bug fails
5 of the first 48 seeds, all of which pass without it.

## Two failures in 10,008 seeds

Both were at 6290569, after the changes to lookups and storage reads. Neither gave a wrong answer.

| Seed | Failure | Outcome |
|---|---|---|
| 6150 | A log group never had a leader again. One member's disk was erased. Another had failed to sync the directory after installing a snapshot, restarted its replica from the renamed file, purged its log, and lost the rename in a power loss | Fixed: loading a snapshot syncs the directory. A test of the replication crate fails without that. The seed itself was not replayed with the fix |
| 9777 | A read at a snapshot failed with `PositionNotRetained`. The log had a leader only for moments during 13 s. The snapshot's request for a lease timed out in that time, and the position expired | **Not fixed.** The check excuses a lost lease only if the host had no record acknowledged, and evidently another of its records got through |

For seed 9777 we first blamed the 5 s that the client waits after a failed request. Asking again at once still came too late, so that change was dropped.
The grace period would have to stop while the log has no leader, or else the check must observe the lease's own request. The check was left as it is.

At 770d83c, seeds 0 to 10,009 of `faults` and 0 to 503 of `model` pass. Other changes have altered every seed's schedule, so that does not show the second failure gone.

## Scripts for the bugs that random faults missed

Model testers lost data on real clusters in ways that 10,000 seeds had not shown. The simulator had no stale DNS, no second machine and no
delay beyond a run's 90 s. The other bugs need five or more ordered steps on particular nodes.

| Option | Verdict |
|---|---|
| More kinds of random fault (reasoned) | Changes the workload of every existing seed, and still leaves the order to chance |
| Shorter deduplication windows in tests (reasoned) | The windows are rules of the state machines, so the test would run other rules than the product |
| A mode with one script per seed, whose steps wait for the state that they need | Chosen. The outage ends with the script, not at a fixed time |

The script for delayed requests pauses every node for its two periods of 10 minutes, so they cost little CPU time. A script runs without random faults,
because it chooses the disks that lose data. Combinations of the two are untested, and so is a delayed copy that passes through a relay.

Each patch takes one fix out. The counts are failing seeds among the two of its script that `cargo test` runs.

| Planted bug | Failing seeds | Symptom |
|---|---|---|
| `handshake-ignores-address` | 2 | A group never has a leader again. The seeds end before the script's disk loss |
| `other-role-answers-as-leader` | 2 | `InvalidArgument` for a valid request |
| `former-membership-elects-leader` | 2 | A tenant cannot be created, because its ID is assigned twice. Later seeds lose a tenant |
| `earlier-machine-votes` | 2 | A diverged segment, and a lost tenant |
| `removed-segment-reports-durable` | 1 | A listed replica has no durable copy |
| `move-counts-unflushed-replica` | 1 | The same |
| `report-ignores-placement-epoch` | 2 | The same |
| `log-applies-expired-request` | 2 | A branch's successor is deleted |
| `controller-applies-expired-request` | 2 | A tenant's successor is purged |

Wrong guess: that more load would help the two drain scripts. Their first versions, always beside the workers, each found their bug in 1 of 10 seeds. With
mostly idle segments, faster sweeps, retuned delays and a fourth round, each found it in 7 of 10. The changes were not measured separately.

## Two more checks

- **Panics.** Any panic was excused once its process had seen a disk error. No node stops by a panic on purpose: it returns the error, and
  stops a replica or its start. So the exemption was deleted instead of narrowed. `faults` seeds 0 to 599 pass without it.
- **Divergence.** A false fence failed a seed only if it lasted until the final checks, and a restart clears one. Polling would change every
  seed's schedule, so the check observes the storage node's log event. The planted bug `false-divergence` tests it.

## A pause between a lookup and its response

`faults` 2080 failed at 234c7709. A client was paused for 15.7 s after the log had resolved its lookup of a head. The next commit superseded that position, and the tenant's retention was 0, so its read
got `position_not_retained`. That is the documented result of a pause beyond the grace period. The checker started the grace period when the response arrived, and so required the read to succeed.

It now also accepts that error if the client was disconnected for a whole grace period within the lookup, and the position's grace period ended before the client could request a lease. A model reviewer confirmed the cause, and added the grace period to the second condition.

## A planted bug that no seed detected

At 9120ddc9, no seed of the first 240 failed with `former-membership-elects-leader`. The patch removed only the check of tombstones, and a later guard, the wait for the nodes
of the member list, stops the same history. The patch now removes both. Seeds 2, 9, 16 and 23 of the first 24 fail with it, and all 24 pass without it.
