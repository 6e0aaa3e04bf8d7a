# The controllers' overload ends with its cause

## The problem

With 606 nodes and 1.5 times a healthy leader's CPU, a pause of 15 s left the controllers without a stable leader for 56 s in one run, and for over 30 s in two. 15,000 to 18,000
handshakes failed. Heartbeats slowed down as the cluster grew, but the reaction to a late one did not: retries restarted at 2 ms, each request searched for relays over new TLS
connections, clients abandoned those after 3 s, and the controller still handled them, on the thread that ran Raft.

## Changes and options

| Change | Rejected, by reasoning |
|---|---|
| Retries and probes wait 2 ms for each node beyond 50. The delay is added, so a small cluster behaves as before | Skipping searches while any member answers: that member may itself be cut off from the leader |
| 8 handshakes at a time, the newest first. One counts for at most 20 ms | A plain semaphore: 8 silent clients would block the port. A longer timeout of the client: it also delays the reconnection after a partition |
| Raft has its own runtime, and a connection moves there by its first request | A second port: every member list and firewall rule would change |
| A late controller makes a query node ask its own cell's log nodes first | By reading, every query node connected to every log node after 100 ms |

A moved socket stays registered with the first runtime's I/O driver, which Tokio polls at least every 61 tasks. So Raft waits for those, but not for the whole run queue.

## Results

The simulator charges 0.6 ms for a message and 5 ms for a handshake, and runs Raft on the same thread. 200 nodes start at once:

| | All nodes serve after | Afterwards |
|---|---|---|
| Without backoff and handshake queue | 86 s | No 10 s of prompt answers within 30 s |
| With both, and a joining node probes after 2 s | 12 s | 2,121 handshakes |
| With both, and it probes after 8 s | 9 s | 1,116 handshakes. A pause and the leader's crash cost at most 0.2 s of answers later than 1 s |

The last step had a price: a new node that is cut off from the leading controller joined after 17 s instead of 1.6 s. Such a node now asks the follower that has redirected it
whether it may probe at once, and each controller permits one such probe a second. It joins after 1.5 s. The mass start takes 8.4 s and 1,179 handshakes.
The two mechanisms and the thread were not measured one by one.

These runs used real processes of a development build, once each, on a machine whose load average was 50 to 400:

| Run | Result |
|---|---|
| 196 nodes, twice the leader's CPU, the leader is killed | No creation of a tenant failed from 15 s later on |
| 606 nodes (6 for storage), 1.5 times the leader's CPU, the pause above | The first creation succeeded. No further election, and one failed handshake |
| The same with 130 storage nodes, and all nodes on six cores | Creations succeeded from 10.6 s on, without a further election or a failed handshake |
| 1,000 nodes (3 log, 6 storage, 988 query) start at once, with one core for each controller | All joined in 14 s, in one term, and the cluster served after 29 s |
| Then the leading controller is killed | One election. Creations of tenants succeeded again after 6.3 s, and the survivors used 0.12 and 0.22 cores |

The first version of the handshake queue failed that start. It took a connection from the kernel only when it had room, or had none waiting. A handshake with a client that has left
fails at once and frees its slot, so the queue never filled, and served the kernel's backlog oldest first. The controllers coped, but the three log nodes refused 95,000 handshakes and
had not founded their partition after 90 s. The queue now empties the backlog before it chooses, and they refused 952. The table's first two runs used the first version.

## The rules in 0.2.0

| Rule | Detail |
|---|---|
| Retries back off | By 2 ms for each node beyond 50, times a random 0.5 to 1.5. A node that has not joined uses an eighth of the time since its start, up to 2 s. A redirect is followed at once |
| Probes for relays back off | They first wait as long, or 8 s before the node has joined. The interval then doubles four times. All of a node's requests share it |
| Handshakes are bounded | Every node starts at most 8 at a time, the newest first, and closes a connection that has waited for 2.5 s. A slow client counts for only 20 ms |
| A controller's Raft has its own thread | A connection moves there if its first request is Raft's |
| Token keys come from nearby | While the controller is late, a query node asks the log nodes of its own cell, and the others only after 1 s |

## What stands in the way

- The keepalive pings between the nodes of a cell have no backoff. With 130 storage nodes and 470 query nodes in one cell they open 61,000 connections. With the first version of the
  queue, that cluster started in only one of four attempts on saturated cores. With the second it was tried once, and started.
- Each query node reads the token keys from the controller every second, whatever the cluster's size.
- The log has no thread for Raft. With 0.08 cores for each log node and 50 concurrent PostgreSQL loads, no load committed in 90 s, as at the baseline. Leadership changed 165 times
  (baseline: 181), and the query nodes wrote 5.7 GB for 400 MB of rows. By reading, each lapse of the lease refuses the chunks in flight, which are then sent again. The next step is a leader that keeps
  its proposals through a lapse while its probes show that all voters are slow, and that finishes the oldest load first.
