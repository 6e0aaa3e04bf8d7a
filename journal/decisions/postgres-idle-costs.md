# What a PostgreSQL tenant costs before and between its statements

Figures are from optimized builds without LTO, with PostgreSQL 15, on a 32-core virtual machine that was busy unless noted.

## Creating a tenant

`initdb` ran on the page file system for each tenant. A node already ran it once for each version on tmpfs, to detect a broken installation,
and discarded the result. It now keeps those files in memory and writes them into each new volume without FUSE.

| `tenant create`, data on tmpfs | First on a node | The next three |
|---|---|---|
| `initdb` for each tenant | 4.9 s | 3.42, 3.29 and 3.19 s |
| Copy of the template | 2.3 s | 0.34, 0.34 and 0.28 s |

The copy gets a random system identifier, because tools identify a cluster by it. The WAL before the template's checkpoint is dropped.
`mock_authentication_nonce` stays shared: only SCRAM uses it, and the proxy authenticates every login. ICU can be upgraded while a node keeps
its template, so the first start checks the recorded collation version.

Restoring a backup of an empty tenant was the alternative. It would have needed a stored tenant for each version and set of libraries.

## Polling

| Before | After |
|---|---|
| Every attached branch was listed to the log each 250 ms | The response to the node's lease renewal lists the ownerships that have ended. After a leader change, the node checks all its branches once |
| Every session looked its branch up each 3 s | Removed. A token's scope cannot lose a live branch, so the end of the ownership and the token's own check cover it |
| Every forwarded session was renewed each 2 s | One request for each owner and partition lists their IDs |
| Every session had a timer of 1 s for its token | One task for each token has it. At first a session did, and one that was not polled delayed the revocation of the others |
| Every instance had a timer of 500 ms for checkpoints | It starts with a commit of WAL |

The list of ended ownerships is only a hint, which the node confirms. A missed entry would keep an instance running until its next statement.
The CPU that these changes save was not measured.

## Stopping a throwaway

[postgres-lifecycle.md](postgres-lifecycle.md) has since replaced this timeout with stops during a shortage.

A throwaway's instance stops after 5 s without a client, instead of 60 s. That saves memory, and costs a second start if a client returns.
The stop is always clean. A kill would be cheaper, but sequences would then skip values whenever a test pauses for 5 s.
They still do if the stop persists nothing, because the dirty pages are mostly the parent's.
After a restart a throwaway keeps deferring its persist. Its replayed WAL then counts toward the 16 MiB limit, so that recovery stays bounded.

## Replacing a killed owner

[Node leases](node-leases.md) rejected a closed port as evidence, because a firewall between two query nodes looks the same. Commit 1c662442
expired a lease early if the port refused another query node and the log's leader, and the owner had not renewed for 375 ms. In the simulator
the takeover followed a crash within 1 s. It was removed in review: a firewall that briefly rejects traffic in both directions meets all three
conditions, and the takeover would empty a live owner's unlogged tables. A killed owner is replaced after 3 s.

## Scans and pgbench

A prefetch required a read of 64 KiB across a 1 MiB boundary. It now follows the sequential bytes read from each part of a file.
These are medians of three alternating runs on a quiet machine, of `bench sql --engine postgres --scale 10 --run-seconds 1 --rounds 1`.
The second build is d6ff1675, in which backends also reused the storage quota's state for 10 ms. Neither has shared confirmations.

| | 614505fa | Second build | Local server |
|---|---|---|---|
| First scan of a fork, MB/s | 483 (314 to 485) | 625 (608 to 638) | 911 |
| Load, MB/s | 30 | 32 | 132 |
| tpcb-like per second, 1 and 16 clients | 196 and 1,184 | 193 and 1,069 | 780 and 5,907 |
| Selects per second, 1 and 16 clients | 1,921 and 12,238 | 2,017 and 11,991 | 6,311 and 90,379 |

Reusing the quota's state removes up to four of a transaction's six node calls. It gained nothing, so it was dropped.
With 16 clients tpcb-like was 10% slower, while the local server beside it was 4% slower. The cause of the rest is unknown.

## What was not built

| Option | Why not |
|---|---|
| `FUSE_WRITEBACK_CACHE` for loads | In a profile of `pgbench -i`, FUSE threads took 84% of the query node's time, and about half of that was wake-ups and context switches. So only fewer requests help. With this cache a page is known to be whole only at `fsync`, and a write has no process ID and cannot fail, which the storage quota requires. Batching belongs in the library inside PostgreSQL |
| A parallel restore of archives | An [import](postgres-import.md) is atomic because it is one transaction, and one transaction has one connection |
