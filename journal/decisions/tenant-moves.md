# Moving tenants between log partitions

## Problem

A tenant's partition was the upper half of its ID, and code in many crates derived it from there. New log nodes therefore helped only new tenants, and
the neighbors of a busy tenant shared its leader for life. The ID cannot change, because page checksums, tokens and segment keys contain it.
[Tenant moves](../../docs/internals/tenant-moves.md) describes the result.

## Options

Only the chosen options were built. The others were rejected by reasoning, and have no figures.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who drives the steps | The source's leader. The controller sends one request | The controller. Its failure would leave a tenant frozen, although commits must not depend on it |
| A leader fails during the copy | Its successor cancels the move | Resuming. It extends the pause, and needs two leaders to encode the same bytes |
| How the target learns the decision | It asks the source. The source's message only makes it ask at once | The source sends it until acknowledged. That needs a stored state for each cancelled move, and a second path after a forced recovery |
| Request IDs | They stay in the source, which stores `TenantMoved` as an outcome | Copying them. A session belongs to a client and a partition, not to a tenant. Refusing a record before the log is wrong too: a delayed copy would apply after the tenant's return |
| Idempotency keys | Each keeps its expiry time | A new ten minutes at the target. After two more moves, an outdated outcome could hide that of a reused key |
| Different times in the two logs | Refuse above 1 s, and else advance the target's time | Waiting for the target's time. The pause has no bound, and a target that is ahead would expire data |
| A forced recovery loses a tombstone | The recovered partition asks before it serves | An epoch on storage nodes. It protects pages, but the stale partition would still acknowledge commits and answer lookups |
| Large tenants | Freeze, then copy everything | Copying first and replaying later changes. Deadlines of all tenants share each entry, so a replay needs a second log of one tenant's steps. The measured pause did not justify it |

## The pause

Six log nodes ran on one shared 32-core machine with a load average near 40, in an `opt-level = 2` build without LTO. One client inserted
a row and another read one, each with 2 ms between requests, while the tenant moved ten times. Every row was counted afterwards. Each figure is
the longest request that overlapped a move or its next 200 ms. The median write took 3 to 5 ms.

| Tenant | Copy | Write: minimum, median, maximum | Read: median, maximum |
|---|---|---|---|
| 16 branches | 47 kB | 10, 15, 25 ms | 7, 11 ms |
| 50,000 branches | 4.9 MB | 71, 107, 152 ms | 21, 34 ms |
| The same, each created with an `Idempotency-Key` | 9.8 MB | 136, 161, 688 ms | 43, 131 ms |

The pause is about 18 ms for each MB. The cause of the one move of 688 ms was not identified; the next longest took 263 ms. The controller moves
only tenants with an estimate below 32 MiB, which is about 250,000 live branches with short names, or about 500 ms by extrapolation.

## Balancing

A log node reports its worker threads as its capacity. The controller keeps them in memory, and balances only between nodes that have reported,
so a new leader does not undo its predecessor's moves. A replica or leader moves if that lowers the sum of `weight² / capacity`. With equal
capacities this is the former rule.

The load of a partition follows from its tenants, so one rule covers both goals: move the busiest tenant that leaves its target below 75% of the
source's load per core. A new partition is the first target. A dominant tenant fits nowhere else, so its neighbors leave, and they have the shorter pauses.
A target counts with the rate in the cluster map, which falls only after five minutes, so a pause between bursts attracts nothing.

In 1,000 planning rounds with 10% noise, none of 200 tenants moved twice. In the simulator, nothing moved for 12 minutes after the placement
had settled, although the controllers restarted. The threshold of 2,000 requests a second per core is the existing unit of a partition's weight. It was not
tuned on real machines, and the gain in throughput was not measured.

## Tests

The random simulator runs move tenants among their other operations. Their faults rarely hit a move: 100 seeds completed 1,529 moves and cancelled one.
Nine directed tests therefore each inject one kind of fault after every round trip of a move, and three more force a recovery from disks copied at such points.

One random seed found that an optimistic commit which reached the target just before the activation failed with `HeadMoved`. The leader had looked
for its branch before it waited for the move.

A review found that the first version erased a tenant when both partitions were recovered from disks older than its move. The source dropped its copy
because the controller named the target, which had nothing. A location is no evidence of a copy, so the source now asks the target's log (`ReclaimTenant`).
The test for that then lost a tenant whose target was recovered from a follower that lagged by a few milliseconds. The target now waits up to 200 ms
for all replicas, while it decodes the copy. Keeping the copy at the source would close the case of a replica that is down too, but a later purge could not erase it there.

A second review recovered the two partitions 8 s apart, from disks between `Commit` and `Activate`, after the tenant had moved back. That erased the tenant
at 3 of 28 copy times, in either order. The source replaced its tombstone with the controller's later location, and then answered `Cancelled` to the target,
which had the only copy. The source now waits until the tombstone's partition has no undecided move from it. Its recovery therefore needs that partition
whenever one of its former tenants has moved again.
