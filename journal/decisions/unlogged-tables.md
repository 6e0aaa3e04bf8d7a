# Storing unlogged tables as logged ones

## Problem

The rows of an unlogged table were on one query node until a clean stop, and the rest of the design may kill an instance at any time. A pause of 3 s, a lossy
link at the log leader, a memory limit, a revocation or an expiry emptied them without a crash. 42 bug reports mention these tables, and each fix added a guard:
a stop before every deletion and reset, a TTL lookup by each instance every 5 s, a stop without a timeout, and a forced recovery of every fork. Seven scripts of known issues remained.

## Options

| Option | Result |
|---|---|
| More guards | Each only moved a timeout. See [the outages](postgres-outages-keep-unlogged-tables.md) |
| Refuse `UNLOGGED` | Dumps, test suites and extensions that use it would fail |
| Ignore it, with a notice | Chosen. It costs WAL for those tables, and catalogs and dumps show them as logged |

The utility hook alone is not enough: `EXPLAIN ANALYZE` runs `CREATE TABLE AS` and a prepared `SELECT INTO` without it. Those are changed after their analysis instead.

## Converting existing tables

| Option | Result |
|---|---|
| `ALTER TABLE ... SET LOGGED` at the next start | Rejected from reading. It refuses a cycle of foreign keys, needs space for a copy, and runs the tenant's index functions. A crash before its commit empties the table, because the start has already marked `pg_control` as running |
| Remove the init forks before the start, and update `pg_class` | Chosen. No page is copied, and the first persist already makes the rows safe |

Three things make the second option more than two steps:

- **Buffers.** A page that is read while its relation is unlogged lacks `BM_PERMANENT`, and checkpoints skip it from then on. So nothing may read the relation before the update. Sessions wait anyway, and an autovacuum worker exits if its database has an unlogged relation.
- **GiST.** Its unlogged pages get LSNs from a counter, which about 30 million insertions take beyond a small database's WAL position. A replay would then skip the records of those pages. The conversion advances the WAL past the counter. A `REINDEX` would have run the tenant's functions.
- **Positions without a clean shutdown.** Their WAL can create init forks, so those can be removed only after the recovery. Removing them under a running server would leave them in its caches, from which `CREATE DATABASE` could copy them. The instance restarts instead, so there is one path.

## What else changed

- A fork of a stopped branch no longer runs a forced recovery. That recovery had also reset the statistics counters, which keeps autovacuum from copying a parent's tables, so the node now removes that file.
- Tests had used the creation of an unlogged sequence to wait for a persist without a checkpoint. `SET pagefork.debug_persist_files = on` replaces it.
- `ResetUnloggedRelations` after the replay stays, for the positions of earlier releases.

## Tests

`unlogged::*` in `tests/system/postgres`. `tests/releases/427a936/unlogged` has a backup with a cycle of foreign keys, a failing index function, a closed database and a GiST counter that is ahead of the WAL.
One test forks every LSN of a conversion.
