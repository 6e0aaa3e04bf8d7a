# When a PostgreSQL branch changes its owner

## Problem

Each login decided by itself whether the owner had failed, with three probes: a 2 s timeout, two refusals, and a comparison of reads.
A slow relay therefore deposed a working owner and emptied its unlogged tables. Logins with a timeout under 10 s never replaced one that was
cut off. Forks and open sessions did not use the probes: each fork waited 3 s for a dead owner, and a session 9 s.

## Decision

A query node renews one lease with the leader of each partition in which it runs or forwards to a branch, every 250 ms while it reaches storage.
The leader refuses a takeover until the owner's lease has expired. The epoch still fences, so a wrong expiry costs sessions and unlogged rows, and never a commit.

A lease does not expire by time alone. It expires once *another* node has renewed for 3 s without a gap, and the owner has not.
That one rule covers a paused leader, a new leader, a cut around the log and an outage of storage, because each of them interrupts every node's renewals.
For 10 s after such an interruption a node's renewals expire nothing, since TCP's backoff lets nodes reconnect seconds apart.

| Option, reasoned about and not built | Why it lost |
|---|---|
| Expiry by the leader's clock | After an outage every lease has expired, and the first login races the owner's renewal |
| A lease in every partition | An idle cluster would send nodes times partitions requests |
| The controller's heartbeats | No takeover while the controllers are down, and they do not show a cut from the log |
| Take over at once if the owner's port is closed | A firewall that rejects packets between two query nodes looks the same |
| A node is unhealthy after any failed read | One lost segment would remove every query node from the load balancer |

## Storage

Each query node pings one storage node twice a second, and up to 16 if that one is silent. If none answers, it renews no lease, takes no branch,
releases its SQLite locks and leaves their queues. Its new writers take the lock only with their commit, so cached pages remain writable.
It fails `/healthz` unless the controller lists no storage node as healthy.

A ping's timeout elapses in steps of 100 ms, so a pause of the pinging process uses up only one step.

A node can also be cut from only the replicas of one segment. After a read has timed out, it pings those replicas, and its renewals name the silent ones.
The leader asks the other renewing nodes to ping them. It refuses the first node's renewals only while another node reaches one of them,
and has missed no ping to it for 10 s.

## Results

The new figures are from a development build on a busy machine, and the earlier ones from a release build.

| Case | Before | After |
|---|---|---|
| A fork whose parent's owner is paused and removed | 3.0 s | 26 to 80 ms |
| An open session whose owner is paused gets its error (two runs) | 8.6 to 9.3 s | 2.9 to 3.1 s |
| The next commit after a pause or a kill, with the recovery (four runs) | 0.2 to 0.3 s after a kill | 3.9 to 4.4 s |
| A writer beside eight on a node without storage, for 40 s | `SQLITE_BUSY` | 399 commits, no error, at most 2.6 s |

## Cost

A killed owner is replaced after about 3 s, where a closed port took 0.3 s. A node sends four small requests a second to each partition in which it
has had an instance or a forwarded session within 20 s. The older poll for deleted branches still lists each running instance.

## Limits

An owner that gets no CPU for 3 s, while the log and another query node do, cannot be told from a paused one. A login then takes its branch over,
which empties its unlogged tables (`tests/known_issues/paused_owner_loses_unlogged_rows.py`). Until it resumes, a paused owner sends the same messages as a crashed one, so any lease that replaces a crashed owner has a longer pause.

A node that first contacts a partition just after an outage of the log does not know of that outage, so the owner then has only 3 s to reconnect.
With three log replicas that sufficed in 20 simulated cuts of 3 to 7.4 s, timed around TCP's retransmissions, because the owner also tries the followers.
A log with one replica was not tested.

## What a review found

| Simulated case | First version | Change |
|---|---|---|
| Every query node is cut from one segment, which the controller reaches | A takeover in all four seeds, by a node that could not read the segment either. The owner trusted the controller's list of healthy nodes | Another query node must reach the replica |
| A query node and the storage nodes run for 5 ms in every 2 s | Storage counted as unreachable, which fails `/healthz` and releases locks | The timeout in steps |
| The owner is paused for 2.6 s while no query node reaches a segment | A takeover, because each renewal waited 1 s for the pings to silent replicas | Pings run concurrently with renewals |

## Tests

`crates/testing/simulator/tests/faults/node_leases.rs` simulates outages of random length while another node keeps requesting the branch.
`cut_link` and `failover` in `tests/system/postgres` use real servers.
