# The controller, and starting a cluster

Only the figures under "Measurements" were measured. The alternatives below were reasoned about, not built.

## Tenant changes span two Raft groups

A tenant's name is in the controller and its data in a log partition. Either leader can fail between the two writes, and
the client's router sends one request to several members, several times.

| Option | Problem |
|---|---|
| Log record first, then the directory | A crash in between leaves a tenant without a name, which nothing finds or deletes |
| Publish the name first, then send the record | A name resolves to a tenant that does not exist, and a record that the catalog refuses (an invalid retention period) must be undone after others saw it |
| Store an intent, send the record, store the answer | Three commits instead of two |

I chose the third. A request only stores the intent and waits for the outcome. One task on the leader completes every
intent, so recovery after a leader change is the ordinary path and every test runs it.

Details that the first sketch lacked:

- **Refusals are remembered too.** Otherwise a delayed duplicate of a create that got `AlreadyExists` applies after the
  name is freed, although the client was told that nothing happened.
- **Few errors of the log are final.** A `StorageFull` for this attempt says nothing about a copy that the previous leader
  sent. Only errors that every copy gets (`InvalidArgument`, `TenantNotFound`) end an operation; the rest are retried.
- **A second change to a name waits** (`Unavailable`, which the router retries). `AlreadyExists` would be wrong if the
  first create then fails.
- **A restore suspends the expiry in the directory.** The two groups have different clocks, so only the partition may
  decide that it is too late.

## Failure detection

Heartbeats stay in the leader's memory, and only a change of state is replicated. The leader counts its own 500 ms checks
instead of comparing times: a leader that resumes after SIGSTOP would otherwise find every heartbeat old. The count
restarts in each term and whenever the quorum is missing, which is the grace period. The cost is that a leader change
also restarts the five minutes before replacement.

Each heartbeat confirms leadership (a batched ReadIndex). With only a local check, a leader that is cut off from its peers
but not from the nodes would keep their heartbeats, and its successor would declare every node dead.

Map deltas and the heartbeat interval are in [cells.md](cells.md).

## Emptied controllers

One emptied controller is the replication layer's case: a group is founded only when all members are empty. If all are
emptied, they do found a new group, and the surviving nodes would register with it and receive partition and tenant IDs
that already hold data. A cluster ID in the protocol would detect that, but the heartbeat already has the evidence: a node
that reports a map version, and that the controller does not know, got its map from another controller. Such a node is
refused, so the new group never gets a partition, and a controller without partitions refuses directory reads as well.

## Partition placement

A partition is created only when the loss of one failure domain leaves a majority. Falling back to any three nodes would
be friendlier on one machine, but the first three log nodes to join may well share a host, and healthy replicas never
move. Strictly distinct domains would reject five replicas in three zones, hence the limit of `(replicas - 1) / 2` per domain.

Moves of replicas are in [rebalancing.md](rebalancing.md).

## Ports of a local cluster

A node's address is its identity, so its port must stay free while the node is dead, with many clusters on one machine.

| Option | Problem |
|---|---|
| Bind port 0, close it, pass the number | Another cluster or an outgoing connection can take it, at the start and after every kill |
| Pass the listening socket to the child | A node's `command` would not work without the launcher, and a dead node would accept connections |
| A bound socket that does not listen | None while the launcher runs |

The launcher binds without `SO_REUSEADDR`, which fails if any other launcher holds the port, and then sets the option,
which lets the node listen. The ports lie below the ephemeral range. Between two runs of `up`, another new cluster can
still pick one of them (each of its ports with a chance of about 10 in 22,768), and reopening then fails with an error.

`PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and Tokio's blocking threads end when idle. Each child therefore
has its own thread, which also waits for it.

## Measurements

One run of the development profile, ten nodes on a 32-core machine whose load average was about 100 from other builds, so
these are lower bounds on speed. The client was a Python script on the REST API.

| | Result |
|---|---|
| `up` on an empty directory, until `cluster.json` | 1.5 s |
| Creating tenants one at a time | p50 13.6 ms, p99 28 ms |
| Creating 40,000 tenants on 256 connections | 13.2 s (3,000/s), p99 166 ms |
| CPU per tenant: controllers, log nodes, query node | 0.17 ms, 0.26 ms, 0.10 ms |
| Resident memory of the largest controller and log node afterwards | 64 MiB, 158 MiB |
| `up` again with 40,200 tenants, three times | 1.3 s, 1.1 s, 0.8 s |

## Replacing a lost controller

A controller that joins later was already appended to the member list, but a lost one stayed there for ever, so three
founders, one loss and one spare left four members of which no other could fail. Keeping spares outside the group until needed would
have needed a second kind of controller, and would have removed the way to grow a group from one to three. Instead, a
lost member is removed while the group is larger than it was founded and the rest has a healthy majority. A member that
returns is appended again. The simulated test replaces all three founders in turn, with the spare joining before or after
the loss.

That test showed a wrong assumption: a later controller had never become a voter at all. Replication let a leader reset a
replica only if that node's own member list contained it, and a controller learns the list only from the group. It looked
healthy, because it sent heartbeats like any node. The check is gone: the leader's confirmed membership decides.
