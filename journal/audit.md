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

## Runs on separate machines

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

## Findings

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
