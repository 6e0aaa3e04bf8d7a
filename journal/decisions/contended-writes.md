# Contended writes

## Problem

On 484 machines, every failure of the main job was a lock timeout on one of the busiest tenants' parents, each of which took 29 commits a second from many nodes.
The nodes took turns with the branch's lock. A turn was a grant, the storage reads of the pages that the previous holder had changed, and an append, one after another.
With round trips of 3 ms on one machine, 16 nodes committed 52 writes a second for 16 clients, where one node committed 662.

[Forwarding to a home](home-nodes.md) had hidden this for HTTP until 40c0daf4 deleted it: a request to a paused home had an unknown outcome.

## Options

| Option | Result |
|---|---|
| Forward to one committer, and store each result in the log | Chosen: b134497b. [contended-writes.md](../../docs/internals/contended-writes.md) describes it |
| Send the previous holders' page writes with a grant | Kept, for the transactions that cannot be forwarded: 8378bce2 |
| Also pass the lock on when the holder's record arrives, with that record's pages | Built in bbdcaba1, and reverted by ea74b2da. A turn still costs a round trip and serves one node's clients, and every node needs every page in its cache |
| Store only the commit's LSN, and compute a lost result again on its base | Not built. `random()` and the time would give another result |
| Send the result to the sender before the record | Not built. The sender would have to acknowledge it, which adds a round trip to each write |
| Forward interactive transactions | Not built. Their client has seen results before the commit, so a committer's failure would abort a healthy node's transaction |

## Measurements

All are development builds (`opt-level=1`) on six shared cores, while other work loaded the machine and its disk. A single commit took about 3 ms without any delay, so no figure
here is a peak. For round trips of 3 ms, the whole benchmark ran in a network namespace whose loopback passed through a TUN relay with 1.45 ms each way. That delays the clients too.

### The alternatives

One binary with a switch for each change, one run each, at most 1% stolen: `bench hot-branch --query-nodes 16 --clients 16,256 --duration 3 --transports http`, with round trips of 3 ms.

| Commits/s through 16 nodes | Warm-up | 16 clients | 256 clients | p99 at 256 (ms) |
|---|---|---|---|---|
| The lock alone | 4 s | 52 | 152 | 2,736 |
| With the pages in the grant | 4 s | 75 | 447 | 1,449 |
| The same | 30 s | 88 | 1,322 | 218 |
| With the early release too | 4 s | 105 | 342 | 1,528 |
| The same | 30 s | 129 | 1,669 | 325 |
| **Forwarding**, with the pages in the grant | 4 s | 634 | 3,792 | 116 |
| One node, in the same six runs | | 562 to 733 | 3,743 to 7,142 | 60 to 114 |

The first comparison, with 4 s, was unfair to the lock: each of 16 nodes reads each of 250 pages once, while it holds the lock.
The early release gains nothing for an interactive transaction, whose client may not see rows that depend on a commit before it is durable. It was measured only for autocommit statements.

### The result

At 30bac6a3, three runs of the same command with `--warm-up 4`, 16 nodes and 256 clients. The target is 2,000 commits/s, and two of the six phases missed it.

| Stolen | HTTP (p99 in ms) | WebSocket (p99 in ms) |
|---|---|---|
| 32% | **1,538** (1,218) | 3,200 (299) |
| 10% | 2,350 (244) | **1,570** (848) |
| 5% | 5,794 (85) | 2,128 (536) |

A later release build without LTO had eight cores to itself, with `--warm-up 3`. In three runs it committed 6,026, 5,650 and 5,360 a second over HTTP (p99 76 to 101 ms),
and 4,509, 4,663 and 5,199 over WebSockets (p99 189 to 321 ms). The host withheld 3 s from the whole machine in two minutes.

Without a delay, `--query-nodes 8 --clients 1,64 --duration 2`, alternating with 427a936c. The stolen time varied so much that only the ratios within a run are comparable.

| | 427a936c | 30bac6a3 |
|---|---|---|
| Stolen | 0%, 2%, 39% | 0%, 33%, 36% |
| Eight nodes relative to one, HTTP | 0.13, 0.11, 0.07 | **0.46**, 0.67, 0.78 |
| The same, WebSocket | 0.17, 0.12, 0.11 | 0.74, 0.63, 0.69 |
| One client's commits/s in the pair without stolen time, HTTP and WebSocket | 275, 278 | 352, 353 |

A fourth run, with only 64 clients for 4 s, gave 0.96 and 0.82. The newer build has other changes of the request path too, so the last row shows only that one client did not lose.

The main job's shape is a low rate from many nodes: `bench branch-jobs --query-nodes 16 --round-robin --tenants 1 --data-megabytes 4 --depth 0 --rate 45 --duration 12 --warm-up 8 --lifetime-scale 0.25`,
with round trips of 3 ms. In one run each, forwarding and the pages in the grant lowered the p99 of all commits from 500 to 134 ms. The slowest 1% of writes waited 16 ms for a lock instead of 320.

### Interactive transactions

With four nodes, eight clients and round trips of 3 ms, alternating runs gave 30, 44, 38 commits/s without the pages in the grant, and 53, 31, 50 with them. One node reached 37 to 55.
The run with 31 had a stall of 1.2 s, and the median of the other two. A model tester's 2,020 transactions on random nodes made 5,533 storage reads instead of 11,931.
So they reach about one node's rate, which is one transaction for each four round trips and one sync.

## Decisions

- **The seam is below the Hrana stream.** The sender replays recorded results through `Session::execute`, so batch conditions, response limits, the session list and both transports need no second implementation.
- **SQLite's commit is deferred.** It sets `changes()` only after it has committed, and the record must contain the complete result.
- **A cancellation is a record with the write's own request ID.** The catalog's deduplication then returns the result or fences the write, with no new stored state.
- **The leader names the committer, in its response to the request for the lock.** In the main job each node writes a parent rarely, so no node sees the contention by itself. A hash could name a node that never writes the branch.
- **A sender asks the leader before it gives up.** With a plain timeout, one long transaction would send every node back to the lock's queue, whose length would then keep the committer beyond that timeout. This was reasoned, not measured.

## What model testers found

| Finding | Change |
|---|---|
| A write committed 6 s after its token expired, because it waited at the committer while its sender was paused | The committer drops the writes of a sender that has been silent for 2 s |
| The fence for revoked admin tokens, written at the same time, did not match the new record | It does, and its test covers that |
| Beside 12 interactive writers, forwarded writes got fewer turns than before, because the committer is one waiter and a group collected for 8 ms | A group collects for half of its wait. With 96 writers side by side, twice: 2,112 commits and at most 0.85 s, against 1,718 to 1,947 and 2.2 s, and 1,959 to 1,998 and 1.5 s at 427a936c |
| Under a CPU quota, a throttled committer looks inactive and keeps being replaced: 451 to 517 commits against 689 | Open. A forwarded write also uses CPU on two nodes, and the two causes were not separated |

## What stands in the way

- A new committer starts with a cold cache, and its page reads run one after another. The leader names the first node that finds the lock taken, which need not be the warm one, and replaces a committer after a stall of 200 ms.
  That is the likely cause of the slow phases above, whose p99 is many times their median, but it was not confirmed. Prefer the last writer, and let the queued writes prefetch their pages.
- Any other node's commit makes the committer take the lock before each group for a second, which adds a round trip to each.
- A batch that starts with a deferred `BEGIN` and a query gets the lock at once only on a committer. On its own node it can still fail with `SQLITE_BUSY`, and it never starts an election.
- The hot branch has not run on separate machines.
