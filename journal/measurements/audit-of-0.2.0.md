# The audit of 0.2.0

A model tester who wrote none of the code recorded clients' requests on SQLite and on PostgreSQL 15 and 18 while nodes failed, and checked the records against
[the guarantees](../../docs/reference/guarantees.md). It found no lost commit, wrong answer or leak between tenants. It found [two defects](#defects): a restore revived the tokens of a
retired key, and a pinned fork refused transactions during a rolling restart. Both are fixed.

59a1088b was a release build without LTO, and the later ones were development builds, except two that were tested before they landed. The machine's 32 cores were shared with other work, at load averages of up to 280, so the counts are small, and no latency was checked.

## Method

Each cluster had three controllers, three log nodes, four storage nodes and three query nodes, each in its own network namespace. Five SQLite and three PostgreSQL tenants were
forked, reset, deleted, undeleted and moved, and their tokens were revoked. Each commit appends its ID to a chain and updates a checksum, so each read names one commit of a tree.

| Promise | The checker requires |
|---|---|
| 1, durability | Each read contains every commit that was acknowledged before it began. No acknowledged fork or deletion is undone |
| 2, forks | A fork has exactly its parent's commits at its position, and no commit of another branch |
| 3, positions | One LSN has one content, and a retained position can be read |
| 4, tenants | Each commit that a read shows was sent to its tenant. A revoked, expired or too narrow token is refused |
| Strict serializability | Each snapshot matches its checksum, and each commit follows the one that its transaction read |
| No effect after an error | A refused commit is in no read, and a repeated `Idempotency-Key` has its first outcome |
| Service | No request fails without a fault, and no node exits by itself. After the faults, each branch accepts a commit and passes its integrity check, and `cluster verify` passes |
| Pinned forks | No commit follows a deletion or expiry, and no read follows it by over 5 s |
| The pooler | Each client reads its own value of a custom setting, also while 100 clients share 64 backends |
| The archive | A restore into a new cluster has each commit that was acknowledged 10 s before its time, and none that was sent after it. The tenant's token still works |
| Rolling upgrades | A SQLite request to a running node succeeds |

| Run | Faults |
|---|---|
| Crashes | SIGKILL, SIGTERM, pauses, reboots, emptied and rolled-back disks, and cut links, beside those of the next row |
| Slow nodes | Delays of 20 to 400 ms, 3 to 25% packet loss, reordering, syncs of 50 to 1,500 ms, and nodes that run a tenth to a third of the time. Log and storage nodes are drained |
| Full disks | Up to 12 disks have at most 20 MiB free, beside kills and pauses |
| Bulk writes | Most kinds of fault, while four writers commit over 11 MB of incompressible data each time |
| Rolling upgrade | Each node gets a build with [a second cluster version](../decisions/rolling-upgrades.md#two-real-versions), goes back, and gets it again. Then `cluster finalize` runs |

The checker detects 32 of 32 violations that were planted in a recorded history. Three of its rules were too strict at first, and now accept what the manual documents: `53300` for a direct session while the pool's clients
fill the server, the end of a PostgreSQL session whose instance runs on a stopping node, and the end of an idle connection to a restarted node.
One more run was discarded: it waited for a fully healthy cluster between two restarts, which the load prevented for 90 s. It now waits for `--safe-to-stop`, as the manual says.

## Counts

| Five runs each | 59a1088b | 67c9a93d, the code of 0.2.0 |
|---|---|---|
| Acknowledged commits; those on PostgreSQL | 6,801; 1,993 | 16,904; 3,809 |
| Of those: pooled; on a pinned fork; through the extension; of over 11 MB | 805; 559; 507; 32 | 1,587; 1,841; 1,100; 94 |
| Commits with an unknown outcome that had applied | 10 | 1 |
| Checked reads; checked forks and resets | 15,719; 626 | 32,364; 917 |
| Reads among 100 concurrent pooled clients | 903 | 1,909 |
| Restores from the archive; those refused for a gap; restored branches that were read | 46; 8; 145 | 54; 0; 126 |
| Faults; those that slowed a node or lost packets; rolling restarts | 128; 33; 39 | 97; 25; 13 |
| Emptied or rolled-back disks; tenant moves | 11; 100 | 15; 151 |
| Violations | 4, all of [the second defect](#defects) | 0 |

At 67c9a93d, each node was restarted once with the same binary. The only build with a second cluster version has the protocol version before 0.2.0, so **no upgrade from the released code was tested.**

These also passed at 67c9a93d: the scripts of both defects, 32 earlier reproduction scripts, a walk with 7 restores, 4 branch upgrades, one run of bulk writers on PostgreSQL with 231 commits and 13 forks, and
one walk over large forks with 355 reads. The sections below describe those tests.

## Restores and revocations

Random walks ran on three clusters with one join secret and one encrypted location. They issued tokens and passwords, and revoked tokens, creators, admin tokens, generations and keys. They created backups and archive points,
purged and deleted tenants, and restored any backup or time into any cluster, with or without `--keep-tokens`. After each restore, every credential was tried.
It had to be refused if it had been seen revoked in the restored backup, in the source's newest backup, in a deleted relative in the cluster, or in a relative's newer backup.

| | 59a1088b | With the fix |
|---|---|---|
| Walks; restores | 8; 169 | 5; 104 |
| Restores with tokens; to a time; of a tenant that had kept another's tokens | 127; 14; 100 | 85; 9; 64 |
| Failed or killed restores that left an incomplete tenant, which accepted nothing | 32 | 24 |
| Tokens and passwords that were valid in the backup and revoked later | 295 and 124 | 138 and 23 |
| Valid credentials that were accepted | 385 | 322 |
| Restores that revived a credential | 1 | 0 |
| Credentials accepted as in the known issue of two tenants that share tokens | 25 | 11 |

A walk that hides the newest backup from the restore fails, as it must. In 42 checks a credential was refused although the walk had not seen its revocation. The three cases that were traced had a revoked creator or a retired key.

## Branch upgrades

Ten upgrades from version 15 to 18 ran under four writers in two databases, five with logical replication, and three with a query node's kill. No value of 2,120 from ascending, descending,
cached and unlogged sequences was repeated. All 1,224 large objects had their last acknowledged content, and no row was lost, also in a table without a key. A planted `setval` is detected.

## Defects

| Defect | Cause | State |
|---|---|---|
| Cluster A retires a signing key, and B, which was restored from A earlier, still lists it. After `restore --keep-tokens` of A's newest backup, a new cluster accepts that key's tokens, once it has imported B's keys for any tenant | A cluster that had never imported the key kept no record of its retirement | Fixed in a81f1074 |
| From 10 s after SIGTERM until its exit, the owner of a pinned SQLite fork refuses each new interactive transaction that another node forwards to it: 107 of 172, and none on an ordinary fork | The forwarding node returns the owner's `unavailable` | Fixed in 992986bb: 191 of 191 succeed |

## An overloaded repetition

Four of the runs were repeated at once on an intermediate build that has the fixes, PostgreSQL's write queue and the lazy merges.
They had 992 acknowledged commits, 3,049 checked reads, 64 forks, 18 restores and 54 faults, and no loss, wrong answer or leak. **Ten requests failed without an injected fault,** at a load average of 130 to 150:

| Requests | Error | Circumstances |
|---|---|---|
| 2 | `unavailable` and `outcome_unknown` | Five clusters were starting at once, and the log's leaders kept losing their majority |
| 1 | `outcome_unknown`, "the reply has expired" | A forwarded request took 12 s |
| 7 | `53300` for a direct session | At the first, 85 slow requests were open on a branch with 97 sessions |

The archive did not cover 27 of 45 requested times. A lack of CPU time is the likely cause: the runs at 67c9a93d, at most three at a time on a less busy machine, had no such failure or gap.

## Changes that were tested before they landed

| Change | Test | Result |
|---|---|---|
| PostgreSQL's write queue, read-ahead and cached persists | 12 runs of concurrent bulk writers, scans and maintenance on tables of up to 288 MB, with 11 kills of both query nodes, 2 killed backends and 7 periods at the storage quota | 1,336 commits, 1,158 snapshots and 60 forks match a ledger. A 13th run reported a lost commit, because the script had counted a rollback |
| The same, after they had landed | A table of 1,093 MiB is truncated below 1 GiB, extended and updated, on a query node with 20 MiB of free disk space | It matches a model after a kill, and on a fork |
| Lazy merges, and collections of middle layers | Four walks over forks of several MB, with 44 kills of log nodes and 8 of storage nodes | 720 reads match a model, and the space is freed. No forced recovery overlapped a merge |
| Commits name their signing key | Three rotations beside 12 writers, with own and imported keys | None of 1,659 valid commits was refused, and none of 3,081 with an ended key applied |
| An upgrade leaves its source unchanged | Refusals, concurrent repetitions of one key, protected passwords, revocations and restores | As documented |

## Earlier reproduction scripts

They ran on 59a1088b, and the 7 of garbage collection on the build with lazy merges. None shows a regression.

| Class | Scripts | Result |
|---|---|---|
| Expected to pass | 355 | 352 pass. One expects a fork's unlogged tables to be empty, one no longer reaches its page read, and one outlasted nginx's idle timeout on the busy machine. Corrected copies of all three pass |
| Cases of the first findings | 19 | 16 pass. One masks an ordinary fork, which the manual replaces with `--detach`, and one has a mock of S3 without range requests. Corrected copies pass. One was not run |
| Known not to pass | 23 | Two now pass: `upgrade_breaks_idempotent_fork` and `unreachable_owner_keeps_lease`. `cancel_flood_blocks_cancellation` still fails, three show deliberate behavior or a client's fault, and 15 no longer reach their trigger. Two overload scripts were not run |
| Limits of speed and size | 21 | 15 pass. Five miss their limits, and one could not start its cluster in 120 s |

| Missed limit | Measured |
|---|---|
| A backfill takes at most 3.2 times a stock server's CPU time | 4.9 times, before the write queue |
| A SQLite transaction on an ordinary fork causes at most 0.5 writes of log nodes | 6.7. [Pinned forks](../decisions/pinned-forks.md) address this |
| 64 forks that run one migration write at most 8 times its bytes | 192 times. [Setup keys](../decisions/setup-keys.md) address this |
| An empty PostgreSQL tenant writes at most 500,000 bytes | [873,087](../decisions/postgres-base-image.md) |
| Busy tenants at most double a quiet one's p99 | 1,771 ms against 689 ms, which measures the busy machine |

The tester wrote the five corrected copies, and nobody reviewed them. Each script ran once, with its default case.

## Not checked

Quotas and latency; wrong clocks; frozen disks and lost unsynced writes; TLS; cgroups; S3 as the archive's location; PostgreSQL 16 and 17; how many commits were forwarded or bypassed the log; a release build of 67c9a93d, and the rest of the reproduction scripts on it.
