# Importing a live PostgreSQL database

**Problem.** A model tester's dump and import of 307 MB took 14 s, which extrapolates to 2.6 hours without writes for 200 GB. `CREATE SUBSCRIPTION`
and `pgcopydb` cannot work, because an instance has no network and no superuser.

## Reading the changes

| Option | Result |
|---|---|
| A subscription in the instance | The sandbox would need a network, and each fork would inherit the subscription |
| `pg_recvlogical` | Its output has no framing for binary messages, and it confirms what it has written, not what the branch has committed |
| `pg_logical_slot_peek_binary_changes` | Each call decodes from the slot's `restart_lsn`, and the advance decodes again. A backlog takes quadratic time |
| **The replication protocol** | Chosen. `tokio-postgres` cannot request it, so the driver logs in through an in-memory pipe, and a relay adds the parameter. That keeps one implementation of SCRAM and channel binding |

## Resuming

The branch stores the position in the transaction that applies the rows. The slot advances only afterwards, and each attempt first checks that it has not passed that position, because a server skips silently.

An exported snapshot ends with its process. Copying everything again would make a kill cost hours, so a later attempt copies only the incomplete tables, from a new temporary slot's snapshot. Each table records
its snapshot's position, and skips earlier transactions. Unique indexes hold at any position of one table. Foreign keys hold only once all tables are at one position, so they are added after that.

Each transaction locks the state row and checks a random attempt ID. An advisory lock was rejected: a paused process would keep it, and a copy session of a dead attempt could still commit after the next attempt had emptied its table.

## Detecting DDL

An event trigger needs a superuser. `Relation` messages show only a table's columns, and only when a row changes. So the follower also compares hashes of the catalogs' contents, every 2 s.
The rows' `xmin` would be cheaper, but `TRUNCATE` and `VACUUM FULL` change it in `pg_class`. It is used for `pg_attribute`, because `ALTER COLUMN ... TYPE ... USING` can change every value and no field.

## The cutover

A comparison reads both databases, so it cannot be inside a pause of seconds. The follower stops exactly at a new snapshot's position, exports a snapshot of the branch, and continues while both are hashed.

| How the writes end | Result |
|---|---|
| Wait for some seconds without a write | Rejected. An application with little traffic would lose its next write |
| Always make the source read-only | Rejected as a default, because it changes a production server at a time that the user does not choose |
| **The user stops them, or passes `--stop-writes`** | Chosen. Either way the command fails if it sees a further write |

Tables without a replica identity are refused. Publishing them would make the source refuse their updates, and a publication of only inserts would miss updates until the comparison.

## Measurements

A stock 15 server under `pgbench` was the source, and a local cluster on 18 the target, both on tmpfs, with a release build without LTO. Other work kept the 32 cores saturated (load 50 to 150, 0.1% stolen),
and instances yield to it, so the durations are upper bounds. Each figure is from one run.

With 5.3 GB and 300 transactions a second, the importer was killed during the copy and again while following, and then the owning query node:

| Phase | Seconds |
|---|---|
| Copy of 34 million rows | 143 |
| Indexes | 59 |
| Catching up | 121 |
| Following again after the query node's kill, and its restart 2 s later | 7 |
| Comparison, under writes | 76 |
| **From the source's last write to the branch's first** | **0.82** |

An independent hash of each table then matched, with all 126,412 transactions. A tenth of that size, without kills, took 19 s in all and 0.62 s without writes.
A whole import of 100 and of 1,000 small tables took 7 and 56 s, and 1.5 and 17 s of the instance's CPU.

The first two runs had 1,000 transactions a second, and **neither caught up**. The guess had been that one session suffices, because it applied 16,000 of these transactions a second while it could skip the large table.

| Follower, on the 5.3 GB database | Transactions a second |
|---|---|
| One session, which waits for two pages from storage in each transaction | 530 |
| Eight more sessions read the next request's rows first | 1,020, at a much higher load |
| Batches of up to 1 s while there is a backlog. With 200 ms, the session had been idle for 29% of the time, during each batch's first prefetch | Up to 1,200. Its own gain was not separated from the load |

In the second, the applying session was runnable for 43% of the time and no longer waited for reads. A rate above about 1,000 was not shown. Applying in several sessions would go further, but a fork could then see
a part of a transaction. Only the key's index is prefetched, so a table with large secondary indexes still waits for their pages.

## Found in review

A model tester killed and paused the importer, and restarted the source and a query node, under three writers. All tables matched. It noticed that a table which is truncated often made the whole copy start again,
because `TRUNCATE` hides rows from earlier snapshots. The smallest tables are now read first, and the other tables' copies are kept.

A source of version 13 failed on a catalog column, so 14 is the minimum. That version passed the test's schema once.
