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
