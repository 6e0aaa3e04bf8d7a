# Cut links, and the return of a leader

## A query node that cannot reach the leader

With one link cut, between a query node and a log leader, every request of that node failed after 10 s. The followers kept naming the leader, the
leader kept its quorum, and the status was healthy because the controller heard from both nodes.

| Option | Verdict (reasoned) |
|---|---|
| Move the leadership | Two cut links can make every choice wrong for some query node |
| A follower decodes and forwards each type of request | Every new request type must remember to do so, and a follower's lost response needs its own rules for unknown outcomes |
| **A follower relays the connection's bytes** | Chosen. To the RPC client, `leader via follower` is one more address, with the same ordering, pings and errors |

The first attempt of a request is unchanged. An unanswered request is not evidence of a cut, because a leader may hold it for a lock or be overloaded, and relaying it
would then double the load. The relay is used only if a ping gets no direct response within 200 ms and does get one through the follower. Those pings use
connections of their own, so that they do not wait behind large records.

## The stall after a partition ends

Healing a log node's partition stalled commits for 3 to 7 s on real machines, and the simulator showed no stall. Its network delivered held segments at
the moment of healing, whereas TCP waits for the next retransmission, whose timeout doubles. With that backoff simulated, the test stalled for 3.08 s, even with the relay in place.

The leader handed the group back to its preferred member after 600 ms of heartbeats. Those prove one connection. The member's other connections, to its peers,
to storage nodes and from query nodes, could each still be waiting. Probing all of them would need the cooperation of every client. The handover now waits until the
member has responded for 10 s, which exceeds the time in which the RPC client replaces a silent connection. Only the balance of leaders waits for it.
The test now sees no commit and read above 150 ms. A stopping node, which used the same path by reordering its member list, now hands over directly.

A replacement's join had stalled commits for 4 s on real machines. On loopback, the released build stalled for at most 157 ms in two joins, so the cause is
presumably the same: connections to the address that were opened while it was silent. The simulated test covers that case. It was not measured again on real machines.

## The rules in 0.2.0

A node that cannot reach a group's leader sends its requests through another member, about 0.4 s after the link fails. That member relays the whole
connection, so this applies to every request to a log partition or the controller. The node tries the direct link every second, and returns to it
when it responds. If no member reaches both, the node searches for a chain of members after 1 s.
`pagefork cluster status` lists each log or storage node that a query node cannot reach.

A query node that reaches no controller and only one log node reads the token keys from a majority of the partition through that node.

A storage node that cannot connect to a log partition sends its requests through one of up to eight query nodes, healthy ones of its cell first.
Its heartbeats never use query nodes, so a storage node that reaches no controller becomes `unreachable`, and then `lost`.
If it can open no connection at all, it still serves forks: a query node sends their ancestry once a read has waited for 1.8 s.

A node whose heartbeat has no response after two intervals, or whose disk is stalled, takes newer cluster maps from the log nodes of its cell or its partitions.

A query node forwards a Hrana request through the tenant's log nodes if the node that holds its stream responds only through them.
A new relayed connection must answer within 0.5 s, or 1.5 s if connecting to every relay took over 0.2 s.
