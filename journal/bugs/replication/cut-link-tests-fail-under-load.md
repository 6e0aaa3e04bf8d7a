# The cut-link tests failed on a machine with many sockets

**Found by** CI. `commit_while_the_owner_cannot_reach_a_log_node` found no leader within 10 s, and in
`forward_and_cancel_without_a_link_to_the_owner` a login took the branch over. In the first, log leaders also lost their quorums, although no link between them was cut.

**Cause.** The tests' proxy held each connection while `has_connection` read `/proc/net/tcp`, to find out which process had opened it.
That file lists the sockets of all tests, also those in `TIME_WAIT`. So the proxy stalled links that it had to leave intact.

**Fix.** It inspects only that process's sockets, with `pidfd_getfd`. The tests' limits, workloads and assertions are unchanged.

One run of the four PostgreSQL `cut_link` tests for each cell, with the median and maximum duration of a call:

| Sockets | `/proc/net/tcp` | `pidfd_getfd` |
|---|---|---|
| 4,800 | 25 ms, 123 ms | Under 1 ms, 2 ms |
| 15,700 | 168 ms, 828 ms | Under 1 ms, 5 ms |
| 37,300 | 195 ms, 1,388 ms. The forwarding test failed | Under 1 ms, 9 ms |

No run repeated the failure of the first test, so its cause is inferred from the lost quorums. The route search also had [a bug of its own](../postgres/slow-relay-is-not-found.md).
With that fixed, two more runs with `/proc/net/tcp` on two cores passed, although calls took up to 2.2 s.
