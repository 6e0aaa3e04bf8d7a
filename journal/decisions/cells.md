# Bounding each node's work in a large cluster

The figures are in [the table of earlier figures](../measurements/earlier-figures.md#large-clusters). The old code was not run at these sizes: its
costs below follow from reading it, so no change has a measured gain of its own. The alternatives were reasoned about, not built.

## What grew with the square of the cluster

| Cost | Before | Now |
|---|---|---|
| A change of the map | The whole map to every node | The changed entries to every node |
| Waiting for a heartbeat's response | A probe of another controller every 200 ms, by every node | None until the response is overdue |
| Raft groups on a log node | Every partition, each with a synced file and its tasks | Its own |
| Storage nodes in a catalog | All, and a Raft entry in every partition for each version of the map | Its cell's, and an entry only if those changed. All, for a partition with a large tenant |
| A query node's start | A request to every partition | To those of its cell |
| A log leader's status requests | To every storage node that it ever used | To those that held one of its segments in the last minute |

A joining node still receives the whole map once, and every query node mirrors the whole tenant directory.

## Heartbeats

| Option | Controller's load | Problem |
|---|---|---|
| One a second from every node | Grows with the nodes | |
| A delegate per cell relays them | Grows with the cells | A dead delegate looks like a dead cell, so every node needs a second path |
| The interval grows by 5 ms per node | At most 200 a second, plus changes | One idle connection per node. A failure takes 21 s to notice at 1,000 nodes |

I chose the third. Reads hedge and Raft elects without the controller, so late detection only delays new placements and new URLs.
The long timeout also covers a controller failover, when every node must reach a peer that it has not used for minutes.
A change still arrives within a second, because a heartbeat is a long poll.

## Cells

| Option | Problem |
|---|---|
| Fill cells of a fixed size in the order of joining | The last cell is too small to use, and zones that join one after another give cells of one zone |
| Compute cells from the sorted node list | One added node shifts every later cell, and its data |
| Each partition hashes to its own subset of nodes | Subsets overlap, so many more triples of nodes share a segment |
| Store each node's cell; split at 24, dissolve below 6 | A split moves about half of that cell's data |

I chose the fourth. Log nodes need no cells: with one partition per node, each has a few Raft peers anyway. They do serve up
to four cells, one per partition that they hold. I first guessed 250 connections as their limit, which the run of 300 nodes
exceeded (268). The count was 285 at 1,000 nodes, and the test's limit is now derived from the cell size. Keeping a partition's followers in
its leader's cell would cut it to about a third.

A segment is local by its rank among the tenant's segments, not by its index, because a sparse page space would otherwise
scatter a small tenant.

## Routing

A branch's `url` could always name a preferred node. But a dead node stays in the map for the failure timeout, while the node
that answers is known to be up. Up to three query nodes, affinity would save at most a third of the cached copies, so URLs are left alone there.
The gain in cache hits was not measured.

## Stopping a log node

A stopping node puts itself last in its own copy of each member list, and the existing transfer to the first member does the
rest. The longest commit during the stop of one of three log nodes, alternating signals on a busy machine: 33, 111 and 45 ms with
SIGTERM, and 667, 769 and 763 ms with SIGKILL.

## A run that did not repeat

In the first trial with 300 processes, creating 2,000 tenants with two commits and a fork each took 43 s, and the controller logged
12 retried directory changes. In the second, 1,000 tenants took 6 s, with no retry. The machine's load average was about 80 in
both, and all nodes shared one disk. I did not find the cause. Every query node rewrites its directory mirror once a second while tenants are
created, which is a suspect only on a shared disk.
