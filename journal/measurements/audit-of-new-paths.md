# An audit of forwarded writes, leader handovers and file requests together

A model tester who wrote none of the code recorded clients' requests on SQLite and on PostgreSQL 15 and 18, while nodes failed, and checked the records against the guarantees.
It found no lost commit, wrong answer or leak between tenants. All builds were development builds. Two of the seven runs had every change up to 37c25821, and the others had most of them.

| Seeds 3301 to 3307, of 80 to 110 s each | Count |
|---|---|
| Acknowledged commits | 45,207, of which 8,209 on PostgreSQL |
| Those found in a full read after the recovery | 18,845. Most others were on branches that had been reset or deleted since |
| Forwarded writes | 19,001 finished, 2,164 refused, 510 cancelled, 200 redirected, 51 recovered from the log |
| Reads | 23,917, of which 6,432 of tables that were declared `UNLOGGED` |
| Forks and resets; revocations; tenant moves | 1,760; 437; 66 |
| Handovers of slow leaders | 17 |
| Faults | 172: 37 kills, 19 SIGTERMs, 6 reboots, 19 pauses, 44 cut links or partitions, and 47 slow or lossy nodes. Nine disks were emptied, and two rolled back |

The checker detects 34 of 34 planted violations, and reports the loss of unlogged rows at 427a936c. 206 commits had no known position in their branch, and were checked less strictly.
`pagefork fault-test` also passed with seeds 3351 to 3353: 6,184 commits, 648 forks and 45 faults, once with rotations of the join secret.

**Not checked:** rolling upgrades, data of earlier releases, a revoked admin token, whether a healthy PostgreSQL owner is deposed, wrong clocks, full or frozen disks, lost unsynced writes, quotas,
latency, cgroups, TLS, backups, and PostgreSQL 16 and 17. Only eight commits were in flight at a revocation's deadline.

## Direct chunks, paced senders and cheaper PostgreSQL starts together

A model tester who wrote none of the code repeated the audit at 453392c9, with a release build without LTO, on SQLite and on PostgreSQL 15 and 18. That commit has
[direct chunks](../decisions/direct-chunks.md), [sender pacing](../decisions/sender-pacing.md), PostgreSQL's base image, preloaded pages and relcache files, and starts on a peer.
The audit found no lost commit, wrong answer, leak between tenants or hang. The load gained three writers whose commits replace 14 MB of incompressible pages, and a third of those race with their tenant's move.

| Seeds 4401 to 4405, of 80 to 100 s each | Count |
|---|---|
| Acknowledged commits | 32,017, of which 8,036 on PostgreSQL |
| Acknowledged commits of 14 MB | 291 on SQLite, and 150 on PostgreSQL |
| Attempts at those, 638 in all, that overlapped a fault; a drain; their tenant's move | 436; 294; 145 |
| Commits with an unknown outcome that had applied | 7 |
| Checked reads, including those of writers; checked forks and resets | 54,002; 1,105 |
| Tenant moves; drains of storage nodes, each cancelled within 10 s | 258; 44 |
| Faults | 129: 13 kills, 9 SIGTERMs, 8 reboots, 12 pauses, 57 cut links or partitions, 16 slow or lossy nodes, and 14 periods with at most 250 MiB free on one to four storage disks. Six disks of controllers, log and storage nodes were emptied, and one rolled back |

The checker follows [the guarantees](../../docs/reference/guarantees.md): promises 1 to 4, strict serializability, no effect after a definite error, idempotency keys, retention, and service after the faults.
It detects 27 of 27 planted violations. One of its rules was out of date, and expected a fork's `UNLOGGED` tables to be empty. It now requires all of their rows in every read.

| Other run | Result |
|---|---|
| `pagefork fault-test --engine sqlite,postgres`, seeds 4451 and 4452 | No violation in 11,518 commits, 1,136 forks and 38 faults |
| Every query node and one log or storage node get `SIGKILL` beside open PostgreSQL transactions. Each branch is forked right after its recovery, and so is that fork | 32 such kills, 817 commits and 336 forks. All 432 comparisons with a model passed, with `amcheck`. `SERIALIZABLE` refused 216 of 216 write skews |
| Three of six storage nodes are drained to the end during commits of 12 and 24 MB and moves, while others are killed. Then all nodes are killed, and one storage disk is emptied | Three runs: all 170 commits were acknowledged within 3 s each, and were complete on `main` and on a fork |
| 28 earlier reproduction scripts of PostgreSQL's instances and recovery | All pass. One hit the tester's timeout of 100 s, and passed in 121 s with a longer one: it loads a table at a quota of 256 KiB/s |

**One defect, which 86d52a43 has too:** a tenant's move can fail a SQLite write with `SQLITE_BUSY` ("another transaction committed"), although no node fails. Nothing is applied.
Nine writers of `INSERT ... RETURNING` on one branch got 44 such errors in 120 moves, and 106 in 137 moves at 86d52a43. One batch with `BEGIN IMMEDIATE` got it too.
The checker had accepted both cases of the load because a disk was nearly full at the time; they showed when it ran without the faults. The cause is not known.

In the first two runs with complete drains, `cluster verify` began within a minute of emptying the disk, and listed one replica as `incomplete`. Those clusters were not checked again.
The third run, with less data, passed it. 86d52a43 listed such a replica while it was still being repaired, and passed the next check.

**Not checked:** commits after 453392c9, the SQLite extension, how many chunks bypassed the log, how many starts moved to a peer, latency and quotas, wrong clocks, frozen disks,
full log disks, lost unsynced writes, upgrades, backups, TLS, cgroups, and PostgreSQL 16 and 17. Only 8 reads and commits got `storage_full`.
