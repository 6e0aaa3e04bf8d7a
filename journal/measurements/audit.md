# The independent audit

The problem: the simulator runs neither SQLite, Hrana, TLS, threads nor a real disk, and its authors wrote the system. The
audit was written from the documents by a model that wrote none of the node code, and uses only the public API.

## Design of the check

The options were reasoned about, not measured.

| Option | Verdict |
|---|---|
| Registers and a linearizability search | Exponential with unknown outcomes, and it cannot express a fork |
| List-append that reads whole lists | No search, but the history grows quadratically over 30 minutes |
| List-append that reads a fixed suffix | A run of unobserved commits leaves a gap that cannot be checked |
| **List-append that reads from a length the history already has, plus an additive checksum of every row** | Chosen. No gaps, about 260 bytes per operation, and one stale page anywhere changes the checksum |

A child's inherited prefix counts as a read of its parent by the fork operation. The rules for strict serializability and LSN
order then also prove that forks are exact, through any chain of deleted parents.

To see the whole test fail, I restored every directory of a local cluster from a copy that was 6 s old, and removed the
high-water marks. That is outside the guarantees. It reported eight kinds of violation, among them 695 `real_time_order`,
1,807 `lost_branch` and 49 `page_changed`.

## Two corrections to the checker

My list of expected error codes was a guess, and failed twice. A transaction whose branch is deleted must fail, but no document
named the code. It is `timeline_replaced` (11 of 11,038 operations in the first run), or after a purge sometimes
`position_not_retained` (5 of 31,736; each overlapped its branch's purge). The checker now accepts the first only once a deletion
has started, and the second only while a purge overlaps. The author of the log reviewed both rules and documented the codes.

## The first audit: SQLite

14 virtual machines of 2 cores (AMD EPYC, a round trip of 2 ms through tunnels, up to 39% CPU steal): 6 for log nodes and
controllers, 4 for storage, 3 for query nodes and 1 for the clients. Two clusters shared them, one with three log replicas on 4
log nodes and one with five on 6. Both had 1 MiB segments and a replacement timeout of 30 s. Each ran `fault-test --url` and
`bench branch-jobs --url --rate 10 --tenants 5 --data-megabytes 40`. A power loss dropped unsynced writes.

Each cell gives three replicas / five replicas.

| Run | Commit | Seconds | Operations | Commits | Forks | Verified jobs | Violations, wrong answers, crashes |
|---|---|---|---|---|---|---|---|
| Trial | a48e962 and the test | 400 | 58,378 / 57,485 | 12,117 / 11,796 | 1,144 / 1,120 | 3,805 / 3,808 | 8 / 7 of the second error code above; none under the corrected rule |
| Compound faults | c04e654 | 560 | 138,589 / 135,060 | 33,847 / 33,160 | 3,113 / 3,027 | No report (finding 4) | 0 |
| Audit | 32c0405 | 1,880 | 397,721 / 407,070 | 91,958 / 94,785 | 8,497 / 8,709 | 15,015 / 15,493 | 0 |
| Repeat after the last fixes | 83b4683 | 590 | 129,814 / 124,193 | 29,433 / 28,368 | 2,723 / 2,599 | 5,374 / 5,381 | 0 |

| Fault in the 1,880 s run | Count | Details |
|---|---|---|
| Power loss of all 13 servers | 8 | Also twice within 4 s, with clocks ahead, with destroyed members, and with three machines rolled back by 30 s |
| Power loss of one machine; of a whole role | 7; 6 | Also on slow disks and during a partition |
| Partition | 8 | Three one-way, one only among log nodes, and one between log and storage nodes |
| Pause of 10 to 15 s | 7 | One machine, all log nodes, or all storage nodes |
| Machines destroyed, and replaced with empty ones | 7 | Twice at once: one of three log replicas, two of five, a controller and a storage node. Then a query node |
| Slow disk, at 20 or 50 IOPS | 4 | One machine, or a whole role |
| Full or nearly full disk | 4 | Four machines, or all |
| Clock a year ahead | 2 | Four machines at once, of every role |
| Loss, reordering and duplication of packets | 1 | |

My mistake: the high-water marks had moved to another path in 32c0405, so the power losses of that run's first 20 minutes did not
clear them. The last 11 minutes, with 6 of the 8 power losses of all servers, did, as did the other runs.

The repeat had each of these kinds except packet loss, with 4 power losses of all servers. `cluster verify` then found the replicas
of all 53 segments of each cluster equal. Before its first fault it committed 600 times in 10 s, against 1,000 to 1,100 at 32c0405.
Seven machines had been replaced and CPU steal was high, so I cannot attribute that to the code.

Jobs that met an outage failed: 4,251 / 3,796 failures for 18,915 arrivals
in the long run. The latencies of these runs say nothing about the product's speed.

On one machine, `fault-test --duration 150` passed seeds 11 to 14 at c04e654 and 21 to 24 at 83b4683, with 412,218
operations and 333 faults in all.

### Findings

None lost data or gave a wrong answer.

1. **Full disks on all log nodes stopped reads** (c04e654). Half of the reads got no response within 8 s, probably because no new
   leader could write its first entry. With the reserve in 32c0405, no read timed out in 40 s of the same fault. Most writes still
   wait longer than 8 s instead of being refused at once.
2. **A lost response can block a branch's writers for 90 s.** After a partition of a query node for 15 s, `main` refused writes for
   another 80 s. The timing matches a `BEGIN IMMEDIATE` whose client never got the baton. Open: a shorter idle timeout while a
   writer waits would bound it.
3. **A power loss of all servers while a member is destroyed stops that member's groups** until it is started again, even empty.
   Both clusters waited for those 27 s and then continued. This is by design, and needs an operator.
4. **`bench branch-jobs --url` ends without a report** if a query node is down when a window ends, because it then reads
   `/metrics`. The later runs used one window (`--retention-seconds` equal to `--duration`). Open.
5. Every segment had three replicas again 43 to 52 s after a storage node was destroyed, of which 30 s were the timeout.

Not audited: promise 5 (not built), WebSockets, resets, undeletes, forks at a timestamp, scoped tokens, flipped bits, a real
reboot, and data sets beyond 100 MB.

## The second audit: both engines

Since the first, the system had gained quotas, fair scheduling, rebalancing, WAL scrubbing, commits without a lookup and
PostgreSQL. Another model that wrote none of the system read the checker and ran it unchanged, against promises 1 to 4 and the
table "Also promised" of [the guarantees](../../docs/reference/guarantees.md).

16 virtual machines (AMD EPYC, a round trip of 2 ms): 7 for log nodes and controllers and 5 for storage, of 2 cores each, 3 query
nodes of 7 cores with PostgreSQL 15.18, and 1 for the clients. Two clusters shared them, one with three log replicas on 5 log nodes
and one with five on 7. Both had 1 MiB segments, page caches of 8 and 16 MiB, and a replacement timeout of 30 s. Every power loss
dropped unsynced writes and removed the high-water marks. Each cluster ran four clients at once:

- `fault-test --url`, with `--engine sqlite` and with `--engine sqlite,postgres`;
- `bench branch-jobs --url`, at 10 jobs a second on SQLite and at 1 on PostgreSQL, each in one window.

Each cell gives three replicas / five replicas.

| Run | Commit | Seconds of faults | Operations | Commits | Forks | Verified jobs, SQLite | Verified jobs, PostgreSQL | Violations | Wrong answers, crashes |
|---|---|---|---|---|---|---|---|---|---|
| Trial | d1d2a65 | 66 | 31,443 / 33,356 | Not kept | Not kept | Not kept | Not kept | 1 / 3 (finding 1) | 0 |
| Audit | b11d8ba and the fix of finding 1 | 1,802 | 254,679 / 251,211 | 44,740 / 44,124 | 4,256 / 4,145 | 20,728 / 20,840 | 2,016 / 2,039 | 0 | 0 |
| Repeat after later fixes | d8eec08 | 419 | 54,049 / 49,676 | 9,835 / 8,637 | 995 / 914 | 3,343 / 3,349 | 338 / 341 | 0 | 0 |

PostgreSQL had 53,590 / 53,333 of the audit's operations and 12,406 / 12,471 of its commits. The two query nodes whose logs
survived took over 197 branches. Jobs that met an outage failed: 3,500 / 3,367 failures for 26,132 arrivals.

| Fault in the 1,802 s run | Count | Details |
|---|---|---|
| Power loss of all 15 servers | 8 | Also twice within 9 s, with clocks ahead, and just after a destroyed machine's replacement had started |
| Power loss of one machine; of a whole role | 11; 5 | Also on slow and on full disks |
| Partition | 11 | Five one-way, one between log and storage nodes, one among query nodes, and three that cut off only a query node |
| Pause of 3 to 15 s | 12 | Five of one query node, and so of the owner of PostgreSQL branches. Also all log nodes, all storage nodes, and all servers |
| `SIGKILL` of query nodes | 4 | One of them, or all three |
| Machines destroyed, and replaced with empty ones | 7 | Twice at once: one of three log replicas, two of five, a controller and a storage node. The second time also a query node |
| Slow disk, at 20 or 50 IOPS | 5 | One machine, or a whole role |
| Full disk | 3 | All log nodes, all storage nodes, or three machines |
| Clock a year ahead | 2 | Four machines at once, of every role |
| Loss, reordering and duplication of packets | 1 | |
| Drain of a log node and a storage node | 1 | It took 4 to 7 s, although the storage node lost power after 2 s. It was cancelled 7 minutes later, 3 s before a power loss of all servers |

`cluster status --wait` reported both clusters healthy 2 s after the last fault, a power loss of all log nodes. `cluster verify`
then found the replicas of all 242 / 226 segments equal. The only repair by hand was to start the replacements of destroyed machines.

My mistake: the faults began 7 minutes after the clients, which therefore ended 3 minutes too early. A second set of clients with
new tenants covered the last 6 minutes, and the table adds both. The first set's commits met the first 27 minutes of faults, and its
recovery phase ran while single nodes still failed. `cluster verify` saw only the second set's tenants.

The repeat began on empty disks. It had each of these kinds except packet loss, with 4 power losses of all servers, 3 destroyed
machines, and a power loss of all log nodes on full disks. Both clusters were healthy 1 s after its last fault. Its `cluster verify`
has no result: I stopped it after 30 s, under load. The earlier one had taken 21 s. Crashes were looked for only in the logs of
machines that survived.

### Findings

None lost data or gave a wrong answer.

1. **A PostgreSQL login that raced the deletion of its branch got the backend's I/O error** (58030), and not a documented code:
   4 of 28,270 operations in the trial, before any fault. The proxy forwarded a refused login without confirming ownership, so a
   deposed owner could also have refused from outdated catalogs. Fixed in 11d1f6f and d8eec08. Only the fault test covers the race.
2. **The checker accepts `08006` and timeouts at any time**, also without a fault. It shows safety and recovery, but not
   availability. In 55 s on one machine without faults, all 50 such SQLSTATEs were on branches that were being deleted.
3. The storage machines ran at 60 to 97% CPU, and a fault test made only about 50 operations a second, against 210 in the first
   audit. Twice as many clients shared smaller caches; I did not separate that from the code.
4. Findings 3 and 4 of the first audit were avoided, not retested: no power loss of all servers occurred while a member was
   destroyed, and each benchmark had one window.

Not audited: promise 5, import, export, backup, more than one cell, PostgreSQL 18, a full or failed disk on a query node, a
suspended virtual machine, rolled-back or corrupt disks, and what the first audit omitted. Promise 4 was checked only by markers in
rows and pages and by foreign tokens, not by attacks on the sandboxes.

## The third audit: the batched request path

Since the second, head lookups, log entries and socket writes had gained batching, and the query node a run queue and two allocators.
A model that wrote none of the system read those changes, and ran the unchanged checker against b5ee99a, built with the dev profile.

### Review

| Finding, by reading | Outcome |
|---|---|
| A connection's arena kept the peak of one large statement charged until the connection closed | Fixed in d8e8ffc. After `SQLITE_NOMEM`, the session's next large statement succeeds, as in 0.1.0 |
| The rewritten `limit_sql_cpu_and_connections` no longer required a throttled statement to finish | Restored in d8e8ffc. The test is now as strict as before |
| A search that resumes at a missing run could skip its layer's discards | Its author had already dropped that change |

I found no defect in the batched lookups, the paced proposer, the run queue, the thread cache or the close of idle connections.

### Simulator

12 machines of 8 cores ran `faults` seeds 0 to 10,007 and `model` seeds 0 to 503, in about 8 minutes.

| Commit | `faults` | `model` |
|---|---|---|
| b5ee99a | Seed 849 failed | All passed |
| 820d4d8, which fixes it | All passed | All passed |

In seed 849, a replica was removed while `openraft`'s state machine worker, which outlives the shutdown, waited for a slow disk. The
worker's next read found the discarded log empty, and a debug assertion failed. No data was affected. Such a read now fails.

### Real processes

14 virtual machines (AMD EPYC, a round trip of 3 ms): 5 for log nodes and controllers, 4 for storage and 2 for the clients, of 4 cores
each, and 3 query nodes of 8 cores with PostgreSQL 15. Two clusters shared them: one partition with three log replicas, and five
partitions with five. The other settings were those of the second audit, without cgroups for PostgreSQL. Each cluster ran:

- `fault-test --url` with 96 clients on 8 SQLite tenants, and with 16 clients on `--engine sqlite,postgres`;
- for the last 8 minutes of faults, another with 128 clients on 48 tenants, which contend less for locks;
- `bench branch-jobs --url` at 20 jobs a second, and a probe that commits on each of 12 tenants every 30 ms.

No metric shows the size of a batch, so I infer batching from this concurrency. The clients ran for 6 more minutes after the faults.
Each cell gives three replicas / five replicas.

| Seconds of faults | Operations | Commits | Forks | Verified jobs | `unexpected_error` | Other violations, wrong answers, crashes |
|---|---|---|---|---|---|---|
| 731 | 351,642 / 351,072 | 45,409 / 45,662 | 4,900 / 4,878 | 14,429 / 14,462 | 1 / 6 | 0 |

| Fault | Count | Details |
|---|---|---|
| Power loss of all 12 servers; of a role; of one machine | 3; 3; 3 | Also twice within 12 s, on slow disks and during a partition |
| Partition | 14 | Four one-way. Six cut query nodes off from one or all log nodes, the leader among them |
| Pause of 2 to 12 s | 5 | A log leader, all log nodes, a storage node or a query node |
| `SIGKILL`; `SIGTERM` | 4; 2 | Nodes of each role |
| Lost disk | 2 | A log leader's machine was destroyed and replaced. A storage node was emptied |
| Slow disks; a clock a year ahead; loss, reordering and duplication of packets | 1 each | The clock was a log leader's |

Commits resumed within 3.6 s of the last power loss, of all log nodes. With the clients paused, `cluster verify` took 27 s and found
the replicas of all 292 / 293 segments equal. Jobs that met an outage failed: 1,317 / 1,288 of 15,673 arrivals.

| Event | The probe's longest time between two commits of a tenant, in seconds |
|---|---|
| No fault | 0.12 / 0.12 |
| A log leader is cut off or destroyed | 0.70 / 0.67 |
| A log node's partition heals (three times; formerly 3 to 7) | 0.14 / 0.50 |
| A replacement joins (once; formerly 4) | 0.22 / 0.16 |
| A query node is cut off from a leader (three links) | 0.48 / 0.48, and once 1.65 from 2 s after the link healed, which I did not explain |

### Findings

None lost data or gave a wrong answer. Three of the six histories nevertheless fail the checker, and were not run again.

1. **Six operations at a branch's head failed with `position_not_retained`.** Each began before its branch was deleted without a
   purge, and ended 5.2 to 7.0 s after that, when the retention of 5 s had passed. A lease ends with its branch, so I take the error
   to be right. The checker and the manual allow it only for an explicit purge. Both now include the expiry of a deleted
   branch: the operation must begin before the deletion's acknowledgement, and end at least the retention after the deletion was sent. All six went to one query node, and I did not establish why they took that long there.
2. **One PostgreSQL read failed with `57P01`**, 0.1 s after `SIGTERM` reached every process of its query node's machine, the backends
   too. That is PostgreSQL's own code for a shutdown, but neither the manual nor the checker listed it. A history does not record
   outside faults, so the checker now accepts it only before the faults end and within 30 s of a request that got no response.
3. `cluster verify` did not finish within 110 s under this load. The storage nodes had caches of 8 MiB. A later local run, with 96 clients on
   48 segments and budgets of 64 MiB, showed no stall: 12 and 15 s under load, and 5 to 9 s with the clients paused or finishing. A storage
   node read 530 MB for its 126 MB, because each range's pages are read at both ends and miss so small a cache, and it is paced at
   128 MiB/s. Load thus costs a factor of up to three, which would take the audit's 27 s to about 80 s. The rest is unexplained; its
   segments also had the live forks of the branch jobs. The audit's histories were not checked again.

Checked: promises 1 to 4, strict serializability, that a refusal applies nothing, idempotency keys, retained positions, and recovery
without an operator. Only the simulator checked timestamps and TTLs. Promise 4 was checked only by markers and foreign tokens.

Not checked: promise 5, a release build, 820d4d8 on real processes, the idle timeouts of connections and views, full, rolled-back or
corrupt disks on real processes, drains, WebSockets, TLS for clients, PostgreSQL 18, import, export, backup and more than one cell.

## The fourth audit: SQL threads, witnesses and relative deltas

Since the third, SQL had moved to threads of its own, query nodes had begun to confirm leaders with witnesses, and storage nodes to answer with
deltas against a cached fork point. A model that wrote none of those changes read them, and then ran the faults. It also wrote the fixes below,
which nobody else has reviewed.

### Review

| Finding | How it was found | Outcome |
|---|---|---|
| When a witness was late, the batch was sent again. If the witness then answered first, the abandoned copy could take a lock after its release, for 3 s | Reading, then a simulated test | Fixed in 908a8a9 |
| A renewal that crossed its lock's commit took the lock again, for 3 s. This defect was older | `match_a_local_file` passed 31 times on the busy machine, and failed 2 of 8 times with eight copies on two cores: `database is locked`, just after a long transaction. Then a simulated test | Fixed in 9ac9e35. With both fixes, 24 of 24 such runs passed. The message of the first failure was lost, so its cause is inferred |
| The checker accepted `57P01` beside any unanswered request, also under the test's own faults, which include no `SIGTERM` | Reading dfe8148 | Restored in c907a57. With outside faults the exception remains broad: any node's outage within 30 s excuses it |
| The light task's test no longer counted the wait for the first poll | Reading | Restored in c907a57 |

The checker's exception for an expired branch is as narrow as the manual. The bulk load's isolation test (7e3f0da) keeps its bounds under
twice the writes per round, and samples the layers once per round. The benchmark's HTTP client sends the same requests and checks the same
answers; only `--follow-urls` routes differently.

I found no defect in the thread pools, the safety of witnesses, the layer search, the run cache, the moves in deltas or the smaller grants of fa091a7. Forced recovery and a
positive nice value were checked only by reading. Two weaknesses remain, both from reading: a foreground poll is charged its wall time, so a
paused process overcharges its tenant; and a throttled task that creates a timer just as the runtime shuts down could abort the exit.

| By hand, on four cores of the busy machine | Result |
|---|---|
| Another tenant's point read beside 8 clients in `json_patch` (1.0 s each); in a sum of `length` calls (0.5 s) | p99 7.3 ms; 6.7 ms. At most 14 ms. Idle: 2.9 to 7.0 ms |
| `LIKE` on `main` beside 12 abandoned calls of `json_patch` on a purged fork | Under 0.1 s. Those calls then delayed the node's stop by 25 s |
| A cluster written by 1f8eafa, then updated and restarted | The same sums, and `cluster verify` passed. 1f8eafa then refused the directory by its format version |

### Real processes

One machine, which other work kept at a load average of 40 to 80; 12 of its cores; a release build without link-time optimization.

- *Own faults*: `fault-test` on its temporary cluster, with 24 clients, on both engines except for seed 33.
- *Network*: each node in its own network namespace, with 4 storage nodes, 3 query nodes, a spare log node, budgets of 512 MiB, page caches of 8 and 16 MiB
  and segments of 1 MiB. Beside each other ran 32 SQLite clients, 8 PostgreSQL clients and 20 branch jobs a second. A fault lasted 1 to 5 s: a minority of the
  log nodes cut off, alone or with a query node; query nodes cut off from some log nodes; one-way and random partitions; pauses; `SIGKILL`; `SIGTERM`; an emptied
  log or storage node. Each run also drained a log node. The victims were random, and every log node began as a preferred leader.

| Faults | Commit | Log replicas | Seed | Seconds | Fault count | Operations | Verified jobs | Requests of the SQLite clients that timed out |
|---|---|---|---|---|---|---|---|---|
| Own | 9ac9e35 | 3; 5; 3 | 31; 32; 33 | 180 each | 51; 47; 52 | 42,638; 46,207; 78,865 | | |
| Own | f2c08fb | 5; 3 | 34; 35 | 180 each | 50; 43 | 26,950; 39,376 | | |
| Own | 770d83c | 5 | 36 | 150 | 39 | 30,496 | | |
| Network | 4f5ed5a | 3 | 11 | 120 | 30 | 20,620 | 2,165 | 30 |
| Network | 9ac9e35 | 5; 3 | 21; 22 | 180 each | 35; 30 | 31,889; 29,040 | 3,162; 2,972 | 125; 294 |
| Network | f2c08fb | 5; 3 | 23; 24 | 180 each | 36; 40 | 25,482; 21,866 | 3,155; 3,457 | 30; 197 |
| Network | 770d83c | 3 | 25 | 150 | 32 | 28,130 | 2,883 | 13 |

No history had a violation, no job a wrong answer, and no node exited by itself. After each network run, `cluster verify` found the replicas equal.
Between 3 and 21% of the jobs failed. The sampled errors were connections to stopped query nodes, and forks that had passed their shortened TTL.

### Findings

1. **An abandoned transaction stalled its tenant's scans on one query node for 90 s.** The checker does not see this, because it requires progress only after
   the faults. I noticed a gap of 16 s between a tenant's commits. With seed 22, five tenants' SQL timed out on a healthy node while their page reads worked. My first
   guesses were the new scheduler and the quotas. The cause is older: while SQL memory is short, a tenant has one slot for scans, an idle transaction kept
   it, and each other scan waited 10 s. Seeds 21, 23 and 24 show the same pattern. Fixed in df1526b, whose test fails
   without it. With the fix, a separate run of seed 22 had 2 timeouts and no violation. In the table, only 770d83c has it. It does not cover an idle client of the extension.
2. **Promise 5 was missed in the one run that measured it.** `noisy-neighbor --phases none,all --phase-seconds 30` at 9ac9e35 gave the quiet tenants a p99 page read
   of 44 ms beside all four noisy tenants, and 123 ms for the worst. Without noise it was 8.3 and 35 ms, against 1.9 and 9 in the manual, so the busy machine
   explains a part. No request failed. The run was not repeated, and neither shows nor excludes a regression.

Checked: promises 1 to 4, strict serializability, that a refusal applies nothing, idempotency keys, retained positions, TTLs (by the jobs) and recovery without
an operator. Promise 4 was checked only by markers and foreign tokens.

Not checked: promise 5 under faults or on an idle machine, the bounds on delays in the manual, timestamps, power loss, clocks, full, slow or corrupt disks, forced
recovery, packet loss and delay, WebSockets and the extension under faults, TLS for clients, more than one PostgreSQL version, import, export, backup, more than one
cell, and simulator seeds.

## The fifth audit: after the correctness fixes

A model tester who wrote none of the fixes recorded a release build of 8603182 once, with its own load and checker, on SQLite and on PostgreSQL 15 and 18. The load had resets,
undeletes, revocations, drains, old and empty disks, backups, restores, and upgrades from 1f8eafa and 35b8736.

| Measure | Count |
|---|---|
| Requests, acknowledged commits, faults | 155,038, 38,550, 287 |
| Violations | 0 |
| Planted corruptions of the record that the checker detected | 24 of 24 |
| The manual's promises that it checks fully, in part and not at all | 22, 68, 104 |

The checker accepts two behaviors that the manual states: a 410 for a position before an undelete (11 times), and `tenant_not_found` for the retry of an applied request
while its tenant is deleted (up to 44 times). It says little about availability: in six of its eight scenarios, faults excused errors for 86% to 97% of the requests.

Of 10,000 simulator seeds on that build (5,000 `faults`, 2,800 `scripts`, 2,200 `model`), two failed. `faults` 3497 is [a known issue](../bugs/replication/emptied-controller-stops-new-cluster.md).
In `model` 1578, the final check read an older page directly from a replica, just after the client had read the right one. Its log shows a commit that its client had abandoned 25 ms before
the check began. The check itself was wrong there, and now lists the segments after it opens each snapshot. It had read LSN 233 with a `wait_lsn` of 227, from a list of segments that preceded that commit.
