# The cost of a PostgreSQL instance's lifecycle

## Problem

Counts at 60 jobs a second showed work that the branch job does not need. A quarter of the forks stopped after 5 s without a connection, and then started
again for their final read. 59% of the forks made their parent take a checkpoint. The instances of one job took 3,600 page faults.

## Method

One development build (`opt-level=1`) had a temporary switch for each change. It still used FUSE, and ran PostgreSQL 15. The variants ran
`bench branch-jobs --engine postgres --tenants 3 --depth 3 --tables 20 --data-megabytes 30` at the same time on the same six cores, each with its own cluster,
at 3 to 5 jobs a second. The host withheld about 8% to 35% of those cores. So only the figures within one run compare, and all costs are higher than at a realistic rate.

Each row gives milliseconds of CPU per job, without and with the change, for three seeds unless it has fewer.

| Change | All nodes and instances | Instances | Page faults of instances per job |
|---|---|---|---|
| Keep an idle fork for 60 s | 298 to 268; 225 to 201; 341 to 314 | 138 to 126; 95 to 85; 164 to 153 | Not separated |
| Checkpoint from 64 KiB instead of 8 | 332 to 330; 328 to 319; 292 to 288 | 134 to 134; 138 to 134; 115 to 111 | 180 to 270 fewer |
| A huge page for a backend's heap | 330 to 325; 319 to 304; 288 to 291 | 134 to 131; 134 to 126; 111 to 111 | 670 to 990 fewer |
| A huge page for the first shared buffers | 325 to 324; 304 to 296; 291 to 285 | 131 to 128; 126 to 118; 111 to 108 | 520 to 840 fewer |
| Autovacuum only after 50 changes | 201 to 199; 314 to 325 | 85 to 84; 153 to 156 | 80 to 190 fewer |

The first and last rows used standard lifetimes, and the others a twentieth. In the noisiest runs a few forks were refused, which the fault counts do not correct.
Keeping forks saves a tenth, and takes 18% to 33% more memory. The others are each near the noise; the three in the middle together saved 2%, 10% and 2%.
The rule for autovacuum showed no gain in CPU. It spares a quiet fork three processes. A fourth run of the checkpoint threshold, with standard lifetimes, showed none either (268 to 271).

## When an idle instance stops

| Option | Result |
|---|---|
| A throwaway stops after 5 s | The former rule. It restarts for every pause of a test |
| It stays until the instance limit evicts it | Only reasoned about. That limit ignores a container's memory, process IDs and other nodes on the machine, and the login waits for the stop |
| All idle instances stop once an eighth of a resource is free | Wrong. A model tester filled a node of 1 GiB with idle forks, and ran four large queries. The stops were too slow, and the kernel killed the node. With 250 process IDs, 24 of 90 logins failed |
| That, and throwaways stop unless half would be free after one instance has grown to its limits | Chosen. Both of the tester's cases pass. A small or crowded node behaves as under the former rule |
| Kill a throwaway instead of shutting it down | Rejected: sequences would skip values. Most forks are deleted before they stop, and a deletion kills already |

Sandboxes also have the highest `oom_score_adj`, so that the kernel prefers them to the node.

## Autovacuum

The library counts WAL records, of which each changed row has at least one, except in `COPY`. Reading the server's statistics instead would depend on private
structures, and on when a backend flushes them. A start without recovery keeps the counts of earlier runs, so it counts as changed. A table can have a threshold below 50,
so the deferral ends after ten minutes in any case.

## A fair CPU share for instances

All instances together have 64 CPU shares, so other programs can starve them. `bench noisy-neighbor --noisy-engine postgres --phases runaway-queries` ran for 12 s with
40 quiet tenants on six cores, twice in this order:

| Shares | Quiet tenants' p99 page read (ms) | p99 commit (ms) |
|---|---|---|
| 64 | 17; 37 | 94; 210 |
| 768 | 52; 106 | 169; 291 |
| 6,144, one thread for each core | 144; 215 | 496; 889 |

The quiet tenants suffer from any higher weight, so it stays.

## Zygotes of rarely used tenants

A zygote takes 11 MiB, and stayed for a minute after a tenant's only start. It now ends with that instance, and a second start within the minute creates one that stays.
After one fork of each of 40 tenants, no measurable memory remained. Each of those cold starts still made 105 storage requests, and a warm one 3.
Starting the first instance without a zygote would save one clone, but would make the rare, slower path the one that every new tenant and most tests take.

## Not done

| Idea | What stands in the way |
|---|---|
| Request a checkpoint with a signal | It saves one backend for each checkpoint, and those are now rare |
| A smaller image of shared memory | 3.7 MB of it are preallocated hash tables, mostly for locks and for `SERIALIZABLE`. Smaller tables change settings that users see. A prototype copied them in a `SIGSEGV` handler, and mapped rarely used libraries in the same way. It saved 40% of the memory and no CPU, but a system call on such a page fails with `EFAULT` instead of faulting |
| A cold tenant's start in a few storage requests | It needs a stored list of the start's pages. The [base image](postgres-base-image.md) has since provided one |

The huge pages were not measured with fragmented memory, where a fault can wait for compaction, nor at a high rate.

## When idle instances stop in 0.2.0

| Condition | Result |
|---|---|
| Less than half of a resource would be free if one more instance grew to its limits. On a large machine, a quarter after eight such instances suffices, and so do descriptors for 512 sessions | Instances of branches that were created with a TTL stop after 5 s without a connection |
| Less than an eighth of a resource, or of the permitted instances, is free | All instances stop after 5 s without a connection |
| The node or the tenant is at its instance limit | The instance that has been idle for longest stops. If none is idle, the connection gets `53300` |
| Memory runs out | The kernel kills the largest process of an instance, and not the node. That instance's sessions end |
| Two instances per core are starting | Further starts wait, in fair order between tenants. One start delays the others for at most 500 ms. If starts pile up, the node refuses forks |
