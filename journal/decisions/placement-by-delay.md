# Placement by delay

## Problem

On 12 query machines, PostgreSQL kept the limits at no rate: one node needed 5 s for a start while half of them needed under 0.2 s. On 484 machines, 22 SQLite query nodes
idled while the busiest had 3.3 times the median load, and single storage nodes were saturated. By the code, [home nodes](home-nodes.md) had these causes:

- A node had no load until its queue had formed: over two starts for each core, or reads that already waited. A slow machine looked idle until it was overloaded.
- A tenant could use only a number of nodes that followed from its partition's log requests, and never a node of another partition. The division left some nodes without any partition.
- A busy tenant's forks went by the hash of their parent, and all overflow went to the first acceptable node, on a report that was up to a second old.
- Page ranges moved only from a segment that one query node read 50 times a second. Among hundreds of query nodes, none does.

## The signal

| Option | Result |
|---|---|
| The delay of requests alone | Kept as one term. It includes the log, so a slow leader makes all of its query nodes look loaded, and an idle node has no samples |
| CPU use from `/proc/stat`, or pressure stall information | Only reasoned about. Neither describes one node's quota or affinity on cgroup v1 |
| The duration of PostgreSQL starts | Only reasoned about. A cold tenant's start takes four times as long on any node |
| **The lateness of a sleeping thread with the lowest priority** | Chosen. It needs no privilege, and includes other programs and the hypervisor |

A test program slept for 10 ms at a time beside processes with random bursts of 2 ms, on 8 cores:

| Offered share of the cores | 0 | 25% | 50% | 75% | 94% | 150% |
|---|---|---|---|---|---|---|
| Mean lateness at nice 19, ms | 0.09 | 0.11 | 0.15 | 0.46 | 1.3 | 36 |
| With `SCHED_IDLE`, ms | 0.15 | 0.18 | 0.21 | 0.64 | 1.1 | 40 |

On separate machines the level followed the time that the host withheld: 0.4 at 1%, 0.9 at 20% and 2 at 50%. PostgreSQL instances raise it only to about 1, because their cgroup has a low weight.
So the unfinished starts are a term of their own. A first version counted all of them. Most only wait for storage nodes, and that noise moved forks to cold nodes, so half a start for each core is free.

### The machine level

The probe alone left one-core machines between 9% and 63% idle at 1,500 SQLite jobs/s, and the slowest page reads were on the least idle ones. It had three faults:

- A machine that lost 40% of its time to the host had the same level as a healthy busy one, and often three times as many slow reads.
- It hardly saw PostgreSQL instances.
- The read level was 1 to 2 on every paced node, because the deliberate wait counted as queueing. That noise raised the penalties, and brought nodes near refusals. The target now includes the interval.

So `/proc/stat`, which the table above had rejected, is now a further term: the binary logarithm of the inverse idle share of the node's cores, plus four times the stolen share. The probe stays for quotas.
Only this level removes a node from `query_urls`, because a client keeps that list for long. A probe inside the instances' cgroup was not built: cgroup v2 places whole processes.
Nor was the duration of starts, which differs between an idle and a lightly loaded node, and so would move forks to cold nodes.

On the same 100 machines at 2,000 jobs/s, the middle 80% of the query machines were 5% to 36% idle before, and 8% to 20% after. [The tail fell by a third](../measurements/placement-on-machines.md#runs-6-and-7), and a job made about two more page reads.
For PostgreSQL it showed no gain at 300 jobs/s, and about 15% more page reads.

## The choice

Each tenant has a fixed order of all query nodes: its partition's, and then the others. Its *width* is the number that share its forks. A placement compares two random nodes within the width,
two beyond it and one of another partition, each with a random penalty. The width integrates the difference between the levels within it and beyond it.

The first version multiplied the width by 1.15 whenever a node beyond it won. That was a wrong guess: on busy one-core machines noise alone wins a tenth of the placements, at any width,
so every tenant with a few forks a second spread over the cluster. A job then made 35 page reads. `homes/model_tests.rs` is a queue model in which a tenth of the nodes have a third of the speed,
one tenant has a fifth of the jobs, and reports are as old as the real ones. At 60% of its capacity:

| Nodes | Rule | Small tenants' jobs on their first two nodes | p99 backlog, ms | Reports for each job |
|---|---|---|---|---|
| 100 | Growth by wins | 70% | 75 | 1.6 |
| 100 | **Integration, and penalties that grow with the typical level** | 85% | 79 | 1.2 |
| 1,000 | Growth by wins | 55% | 28 | 2.3 |
| 1,000 | **Integration** | 66% | 55 | 1.7 |

| Alternative | Why not |
|---|---|
| Walk the order until a node has little delay | Reasoned only. All overflow of a tenant with 1,000 jobs/s would reach one node until its next report |
| A width from the tenant's rate | Reasoned only. A node sees an unknown share of the forks, and knows neither a job's cost nor a machine's speed |
| Ask the home before each fork | Chosen for PostgreSQL, where a round trip is 1% of the job. The home counts the forks of all senders, and declines if it has become worse than the sender's second choice. SQLite uses cached reports |
| Gossip, or levels in the controller's heartbeats | Not needed: the reports for each job stay bounded in the model |

Locality matters more than expected. With all penalties at 0.4 times their value, a PostgreSQL job made 99 page reads instead of 52, and the p99 first row rose from 0.8 to 4 s.
The log's leader changed in the same period, so that is not the penalties' effect alone.

A start moves by a request that makes the peer the owner, after which the login is forwarded as any other. Forwarding the login itself would have needed a second way to notice a failed peer.

### The storage nodes' load

A cold node's misses cost the storage machines, and the penalties ignored that. Half of a *storage level* is now added to the penalty of every node beyond the width, and to the width's margin.
That level is the binary logarithm of the placing node's 97th percentile of page reads over 10 ms, less its read level, because its own stalls lengthen both. No message changed.

At 1,500 jobs/s on 100 machines the level was about 1.5. A job made 17.5 to 22.1 page reads in four runs with it, against 20.8 and 22.5 without, and the p99 commit was 188 to 262 ms against 305 and 348.
[Those builds](../measurements/rate-against-machines.md#old-and-new-on-the-same-100-machines) also differ in their admission. At 2,000 jobs/s the page reads fell by at most 6%, and the capacity did not change.

## Admission of PostgreSQL forks

The limit was one unfinished start for each core. With round trips of 3 ms a start takes 110 to 250 ms, mostly without a CPU, so a half idle node reached it. The limit is now the number of starts that the
node finishes in 1 s, or in 250 ms while it has no free core. In [the first run on machines](../measurements/placement-on-machines.md), one tenant's starts took 7 s while the node's others were
prompt, and 156 of its admitted jobs failed. A tenant with four starts older than 1 s is therefore refused too.

Two later changes came from the runs, and were measured only together with others. A fork asks four nodes instead of two before it is refused; at 500 jobs/s, 0.7% had been refused and then none.
And the level of the instance count was lowered from 3 to 1, because a slow node has few instances and so attracted forks.

## Admission of SQLite forks

The load was the median tenant's delay. On a saturated core the fair queue gives that tenant 10 ms and the heaviest ones seconds, so 2,761 jobs failed at 1,500 jobs/s without one refusal.
The level now follows the most overloaded tenant, and a node that limits a tenant does not pass its forks to a saturated peer. 56 then failed, but that build also needs less CPU.

### Statements that have begun

Two rules of the SQL threads starved lock holders. A task has a high priority until it has seen its branch, so one that returned from a page read followed up to eight new ones, at every page.
And a stall of the host or a page fault can count as a thread's CPU time, so a one-core node found about one overrun a second, and each moved all tasks of its tenant to the background.
A short task now resumes first, and a tenant needs two concurrent overruns.

A switch alternated both rules every 15 s at 2,000 jobs/s. Page reads on background threads fell from 0.135 to 0.026 a job in one pair of periods. The share of page reads over 50 ms was 5.8%, 2.5% and 6.8% with them,
and 7.5%, 5.4% and 4.9% without, so that shows no gain. Their effect on lock waits was not isolated.

## On one machine

Four query nodes had one core each, and a real-time process took two thirds of the first. Each build ran the PostgreSQL job once, with 8 tenants, for 12 and 15 s:

| | 86d52a43 | First version |
|---|---|---|
| 12 jobs/s: p99 first row; refused | 3,869 ms; 9 | 328 ms; 0 |
| 20 jobs/s | 4,022 ms; 37 | 2,454 ms; 0 |

Without a slow node, an earlier version with larger penalties had 758 ms at 20 jobs/s against 413, and a quarter fewer page reads. Random placement has the shorter tail while every node is warm and equal.

## Page reads

A proportional rule needs a large difference to move much: the former one moved two thirds of the ranges only at three times the latency. Now each storage node has a penalty that integrates its excess over
1.3 times the latency of the segment's other replicas. It applies to all of the node's segments, so quiet segments make room for a hot one.
Only unit tests isolate its effect. Reads cannot go beyond the three replicas, and the busiest storage machines [still saturate](../measurements/placement-on-machines.md#sqlite-runs-2-and-4).
