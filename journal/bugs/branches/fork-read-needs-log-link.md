# A fork of a fork was unreadable while storage nodes could not connect to the log

Found by the model testers of the storage nodes and of request histories. Every replica was current, but the read failed after 10
s.

**Cause.** A read carries only its own timeline's link. The storage node fetches the others from the log, and used only log nodes
as relays.

**Fix.** Query nodes relay too, and a storage node's route search includes up to eight of them. That covers all its requests to
log leaders, so also those for retention and repair.

**Test.** `partitions::read_a_nested_fork_while_storage_nodes_cannot_reach_the_log`.

**Cost.** The first such read waits over 4 s for the search. At first heartbeats were relayed too, which
[prevented replacements](../replication/relayed-heartbeat-blocks-replacement.md).

**Without any outbound connection.** A query node whose read of a fork has been unanswered for 1.8 s now fetches the ancestry itself, and sends it to the replicas.
Only reads that are waiting for the log use it. A field in each read lost, because it would cost every request for a rare case.
`partitions::read_a_nested_fork_while_storage_nodes_can_open_no_connection` tests it. `cluster status` does not list links from storage nodes.
