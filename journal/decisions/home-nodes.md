# Home nodes

## Problem

A branch's `url` was a hash of its name over its tenant's query nodes. Every one of those nodes cached the tenant's pages, the slowest saturated first, and an overloaded node
refused forks while its peers were idle. Writes to one branch ran on every node that received them.

## Decision

`Homes` in the `membership` crate places each fork. A home has no authority, so nodes need not agree.

- A tenant's forks go to its first node. Only a tenant with over a tenth of a node's forks is spread, by parent. A fork moves on when the preferred node's load exceeds the lowest by a tolerance,
  which is smaller for those busy tenants, because they are warm everywhere.
- Load is the queueing delay that fork admission measures, or the PostgreSQL starts that wait for each core, if that is more. A count of requests would not compare machines of different sizes.
- A node asks the peers that it is about to use for a report, at most every 100 ms. Heartbeats take seconds to reach the cluster map. The same request detects a paused peer, and lets the home admit the fork.
- A report lists the branches whose writes are frequent on its node. A write is forwarded only to a node that reports the branch too. Always forwarding to a hashed home would add a hop for clients that already share a node.
- Forwarding uses the protocol of pinned Hrana streams.

## Results

Three alternating runs on an idle 32-core machine, at `opt-level=2` without LTO, of 190ffe8c and e4c09ef9:
`bench branch-jobs --tenants 100 --data-megabytes 600 --depth 10 --lifetime-scale 0.1 --rate 700 --duration 12 --warm-up 8 --query-nodes 6 --follow-urls`.
The caches were still warming, which favors fewer nodes for each tenant. No job failed.

| | Hash of the name | Homes |
|---|---|---|
| Storage reads per job | 26.3, 26.4, 26.4 | 13.4, 13.6, 13.4 |
| Query CPU per job (ms) | 12.4, 13.2, 12.7 | 11.2, 10.2, 10.6 |
| Storage CPU per job (ms) | 3.25, 3.25, 3.23 | 2.63, 2.33, 2.38 |
| Jobs per core-second | 52.8, 50.5, 51.8 | 57.8, 64.3, 62.0 |
| First row p99 (ms) | 15.5, 17.5, 9.8 | 11.3, 8.7, 9.0 |

With two query nodes at 150 jobs/s, one run on a busy machine had 23.0 storage reads a job instead of 26.5, and no gain in CPU.
In one run of `bench failover` at 100 jobs/s, the last fork named a killed home after 86 ms and a paused one after 202 ms. Two jobs and one job failed.
[Later runs](../measurements/scale-out.md) cover unequal machines and overload, and changed the load level and the interval of reports.

### Behind a load balancer

`--round-robin` with 8 query and 6 log nodes at 100 jobs/s. The machine was saturated by other work, so only the counts are comparable.

| Who forwards, and where | Storage reads per job |
|---|---|
| Nobody | 37.6, 37.9 |
| **A node outside the tenant's, by the branch's name** | 35.0, 27.2 |
| The same nodes, to the tenant's first node | 24.1, 26.7 |
| Every node, to the tenant's first node | 11.6, 11.9 |

The last two read less, but send all of a tenant's requests to one node until its report shows load, and then all to the next. They need a rule for tenants that exceed one node, which is not built.

## Under faults

A review ran inserts and reads through a forwarding node while the homes were killed, paused and stopped (`tests/system/cluster/deployment/home_nodes.rs`). No insert applied twice, and no read was stale.

| Finding | Change |
|---|---|
| A healthy node answered reads with `outcome_unknown` when their home was killed or paused | It repeats a request that has only queries, as soon as the home fails a report |
| An overloaded node placed every fork on an idle peer, although the log was the bottleneck | A peer without recent reads gets forks only within the placing node's limit. Their reads then give it a measurement. Separating the log's share of the delay was rejected, because a saturated node delays its own lookups too |
| From 32 forks a second, a node of a small cluster named a peer, which a client behind a tunnel or a container's port cannot reach | It does so only in an overload. That gives up the 13% of storage reads above, which saved no CPU |
| By the code, a stopping home could exit while peers still held its last report. The test did not reproduce it | It waits for that report to expire, and for the forwarded requests |
| By the code, a dead storage replica had no latency, so hot ranges moved to it and were then read from another as uncached fallbacks | No range moves to a demoted replica |

## Deletions

Each audited request created and removed a file, although most deletions turn out to need no event. Running requests now use slots of one file, which one task writes in batches.
Trying each deletion first with a precondition would also avoid the file, but takes a second record for every other branch, and a second idempotency outcome.

| `bench fork`, thousands a second, in the same runs | A file each | Slots |
|---|---|---|
| Deletions, first throughput phase | 17.1, 7.2, 12.4 | 59.8, 66.9, 71.6 |
| Deletions, second phase | 13.7, 7.3, 3.7 | 55.5, 62.6, 62.2 |
| Forks, first phase | 65.8, 76.2, 72.9 | 60.6, 60.5, 70.9 |
| Forks, second phase | 68.8, 81.3, 82.8 | 68.0, 68.5, 80.2 |

Forks were slower in every pair, by 1% to 21%. Placement takes a few locks for each fork, which is the likely cause, but it was not profiled.

## Storage replicas

A query node moves up to two thirds of a hot segment's page ranges to a replica that responds at least 1.5 times sooner. Latency covers both load and distance, so the rule does not read failure domains.
Ranges move whole, so a block is still cached once. Only a unit test covers the effect, because the replicas of one machine have equal latency.

## The rules in 0.2.0

With more than three query nodes, each tenant prefers a few, which its `query_urls` names. Send the tenant's REST requests there.

Query nodes are divided among the log partitions in proportion to the partitions' load, so that each talks to few leaders and sends them large batches.
The division follows a rise in load within about 10 s, and a fall after 5 minutes. A tenant has two of its partition's nodes, and one more for each 250 requests a second on the partition.

`query_urls` names only the first two, unless the answering node receives over about 130 of the tenant's SQLite requests a second. It leaves out a node whose
`machine` level is 0.8 above the others', so get the tenant again when its forks go to other nodes.

| Fork | Preferred home |
|---|---|
| With a name and no TTL | One of the tenant's nodes, by its name |
| Any other | The tenant's first node, or one of as many as its load has recently needed |
| With at most three query nodes | The node that answered, unless it is overloaded |

A fork goes to a further node if work waits longer on the preferred one. Each node measures that itself, so a slow or crowded machine gets fewer forks.
A tenant uses the nodes of its partition first, and any other once those are short of CPU. New forks avoid a failed or paused node within about a second.

Another of the tenant's nodes becomes the owner if starts queue on the first and the other has far less delay, or if the first is near a limit on its instances.
With at most three query nodes, this happens only in an overload.
