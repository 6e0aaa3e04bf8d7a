# Moving segments and partitions

Before this, nodes could join and lost ones were replaced, but nothing moved otherwise. The alternatives below were
reasoned about, not built. The counts are from the seeded simulator and the unit tests.

## Who decides where a segment is

| Option | Problem |
|---|---|
| The controller lists segments and orders moves | Its state and load grow with the data, and growth would need it |
| Each log leader moves segments from the fullest node to the emptiest | Leaders act on the same old numbers, so they all choose the same node and overshoot |
| The nodes of a segment are a function of the cluster map | Balance is statistical, and single hot segments are not seen |

I chose the third: rendezvous hashing, which new segments already used. Growth, drain and replacement are then one rule,
"move until the replicas equal the function's result", and an added node takes only its own share.

Load and disk use enter through two fields that the controller publishes per node. `is_disk_full` stops new segments at
once. `offloaded_percent` ranks the node last for that share of the hash values. Weighted rendezvous hashing needs a
logarithm, and replicas replay placement, so a difference between two math libraries would fork the catalog. With
`is_disk_full` at 26 segments, 746 segments fit on 110 nodes for each of 20 tenant IDs, with no node above 26.

One segment that is too hot for three nodes is not helped: offloading moves it to other nodes, which are offloaded in turn,
one step per 30 s. The thresholds (1.4 times the mean, 10,000 reads a second) are guesses that no load test has checked.

## Two races that only healthy sources have

Replacement used to drop only lost replicas, on which no trim could rely. With a healthy old replica C:

- The check finds A, B and D complete. A trim that relies on A and C is applied. The removal of C follows, and the
  trimmed records are on one disk. The removal now carries the LSN that was checked, and is ignored if the trim passed it.
- The same trim is applied after the removal. A trim now carries the placement epoch.

Both need two stalled replicas. They were found by reading, and a catalog test has both orders. Reading also found that a
leader whose map was older than its catalog's would have planned with an empty node list, and kept zero replicas. The catalog now
refuses any removal that changes the number of serving replicas.

A snapshot learns a segment's replicas when it opens, so a long transaction could outlive all three. A read that is
unanswered for 300 ms now asks the log again.

## Moving a partition

The controller used to swap a member and wait a minute, without observing the group. Now it lists the new node beside the
old ones, asks the leader, and drops a node only when the others are voters that have caught up. The second reason for two
steps is founding: a log node no longer opens every partition, so it cannot remember former members. With a plain swap,
two emptied members and the new node would found an empty group while the old one still held the data. The price is four
voters for about a second.

## Room for a hot tenant

A tenant ID contains its partition.

| Option | Gain | Cost |
|---|---|---|
| Move a tenant between partitions | A hot tenant's neighbours can leave | A directory lookup or forwarding on every path that uses the ID, tokens included, and a hand-over of the catalog, backlog, leases and request IDs between two Raft groups |
| Several partitions per log node | Finer moves | Smaller batches per Raft entry and per delivery, on the path of the branch job |
| One partition per log node; move replicas and leaders by load | No cost on the request path | Tenants of one partition stay together |

I chose the third. No design splits one tenant, which has one LSN sequence, so a move would only separate it from its
neighbours, and fair admission already protects them. The hot partition gets its nodes to itself, new tenants avoid it, and its tenants get more
query nodes. The limit is a cluster whose log nodes multiply under the same tenants. `--partitions` covers that if it is foreseen.

## The oscillation

Under a steady load, partitions kept moving. The planner always ends for fixed weights, so the weights had to be changing, and the moves changed them:

1. Each leader of a partition reports a counter. After a change of leader, the old one had a rate for the start of the 5 s window and the new one
   for its end. The controller added them, which doubled the partition's weight and caused more moves.
2. A later window had less than half of that rate, so the weight fell at once, and the planner moved replicas back. A pause in the load did the same.

The rate is now the maximum over the leaders, and a decrease is published only after 5 minutes. An increase still takes one window, because a tenant's query
nodes depend on it. The price is that one burst keeps a partition hot for 5 minutes.

One run each, with 12 log nodes on machines of 4 and 8 cores, 120 tenants, and 1,400 jobs/s for 70 s:

| | Moves | After the first 15 s | Most of one partition | Published rates that fell again | p99 first row; commit |
|---|---|---|---|---|---|
| Before | 14 | 6 | 4 | 3, such as 4,137 to 2,047 | 103 to 109; 73 to 78 ms |
| After | 9 | 1 | 2 | 0 | 96 to 99; 67 to 70 ms |

I also tried planning the lightest partitions first, so that a hot one stays. Its test passed without it in every balanced cluster, so I removed it.
A rate below 2,000 counts as 0, so a partition that crosses that value still causes a move of little use, once.

## Status

The status used the map and the leader's delivery cursors, which is not enough for "safe to stop". Both lag: a killed node is healthy in the map for 5 s,
which is exactly when a rolling restart asks about the next one. The leader now asks every replica.

## The simulated operator

It erases a node as soon as `remove` succeeds, and cuts the power of a node that is reported safe to stop. The first 80 fault
seeds had 211 drains, 143 removals and 101 such restarts, and passed. Seed 917 was the one failure in the next 900: a
drained node was removed although the operator had received a refusal, around a change of the controller's leader. No data was at risk. My reading is that a retry was refused while its first attempt was
still counting replicas; the log had no line that proves it. Removals now run one at a time, and only in the term in which they began.

## The rules in 0.2.0

| Condition | Reaction | Pace |
|---|---|---|
| A segment is not on the nodes that its hash selects | It moves, one replica at a time | 32 segments per partition at a time, or 2,048 for lost replicas, at the storage nodes' repair rate |
| A storage node's data takes over 85% of the space available to it | It takes no segments of a lost node until that is below 80%, and new ones only if its failure domain needs a replica, has no other node, and the two other replicas have space. No move takes the last tenth of its space | Within a few seconds |
| A storage node is at 1.4 times its cell's mean, in disk use (over 50%) or in page reads (over 10,000 a second) | A share of its segments moves away, and back once it is below the mean | 10% every 30 s |
| A partition has over 2,000 requests a second for each core of its leader, of which four count | Its tenants move to partitions that then stay 25% below its load per core. A dominant tenant's active neighbors leave it alone. A tenant with over 32 MiB of metadata stays | 32 tenants every 30 s, and each at most every 10 minutes |
| Log nodes differ in partitions per core, weighted by requests | Replicas and leaders move, so hot partitions go to the largest nodes, or have their nodes to themselves. New tenants avoid them. A partition counts as hot for 5 minutes after its load has ended | 8 partitions at a time |
| A log node has less than 64 MiB free | It is a move's target only if a replica must move and no other node can take it | Within a few seconds |

If a log node fails or is drained before its new partition has started, the controller replaces that partition with one on healthy nodes, once there are enough.

For `--safe-to-stop`, other voters that lag, are low on disk space or do not sync a test write within 1.2 s do not count. Neither do followers that cannot reach each other, or storage nodes whose flushes fail.
