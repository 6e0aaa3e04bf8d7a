# Atomic PostgreSQL imports that keep a dump's meaning

## Problem

The import ran a script in one transaction and skipped statements by text prefix. Scripts showed three faults.
`ROLLBACK TRANSACTION` ended the transaction, so later statements committed one by one. `setval` survived a failure. And every
`OWNER TO` was skipped, so a view belonged to a role that bypasses row security and showed other users' rows.

## Atomicity

Only the chosen option was built. The others were rejected from the code.

| Option | Why not |
|---|---|
| Import into a temporary fork, then reset the branch to it | A fork has empty unlogged tables, so a successful import would lose the branch's unlogged rows and its own. A reset is refused on a protected branch and to a write token, ends every session and cuts the history. A check for concurrent writes would fail spuriously, because checkpoints and page pruning move the head |
| Hold back the volume's commits until the import ends | Other sessions would see and build on uncommitted state, so they would all have to end |
| Import into a copy of the database, then rename it | Copies the data, needs the database to be idle, and does not undo roles |
| One transaction that the script cannot end | Chosen |

Each statement goes through the extended protocol, in which the server refuses a second statement. A disagreement between the
splitter and the server, as under `standard_conforming_strings=off`, is therefore an error and cannot hide a `COMMIT`.

Sequences are the only data that a rollback keeps. `ALTER SEQUENCE` moves one to a new file inside the transaction, so the import
does that to all of them first. Restoring their values after a failure would not survive a killed client, and could hand out a value
twice. The cost is that other sessions' `nextval` waits for the import, and that each sequence takes an entry of the lock table.

## Owners and grants

The importing role is no superuser, and making it one for a tenant's script would open the server's files. It differs from a
superuser in three ways that matter, and `roles.rs` and `grantor.rs` close each:

- It must be a member of a new owner. The role is created or granted when the server asks for it.
- A new owner needs `CREATE` on the schema. That is granted to `PUBLIC` and revoked again within the transaction.
- Its `GRANT` is recorded under the first of its roles that has the grant option, which need not be the owner. If the object has
  such a grantee, the statement runs as the owner.

These steps cost round trips. On a loaded machine, 1,000 tables took 2.7 s without owners, 7.9 s with a grant each, and 14.6 s with
an owner that lacks `CREATE`, against 2.9, 3.8 and 3.4 s when owners were skipped (one run each). The last case then went from nine
round trips to five. The dump of the regression suite's database imports, except for a view whose refresh is built to fail.

The test compares `pg_dump`'s output with that of a local server, on which a superuser ran the same input with `psql -f`.

## Scripts that create a database, and `--check`

`pg_dump --create` and Chinook's script create a database and connect to it. Creating that database lost: it cannot be part of the
transaction, and the branch's URL would still name an empty one. The target takes its place, as it already did for an archive.

`--check` runs the dump on a temporary fork. A static check would repeat the server's rules and miss those inside `DO` blocks, and a
rolled-back transaction on the target would take its locks and could not replace its locale.

Each of these ran once on version 18, with an unoptimized node at a load average of 50 to 150 on 32 cores. Then `pg_dump` of the branch was
compared with that of a local server.

| Input | `psql` on a local server | `import` | Difference |
|---|---|---|---|
| Chinook | 0.6 s | 1.7 s | None |
| Pagila, with pgvector | 3.5 s | 8.2 s | The physical order of a few rows |
| 5,000 tables with a vector column, a policy and a grant | 122 s | 611 s | None |

The last is slow. Each definition takes several round trips, and each `GRANT` a query for its owner.

## A second comparison

These are single runs of an optimized node on 32 cores, at a load average of 45 to 95. An instance yields the CPU to other processes and a local server does not, so the load inflates the ratios.

| Input | `psql` on a local server | `import` | Difference in the schema and the sorted rows |
|---|---|---|---|
| Chinook | 0.4 s | 1.0 s | None |
| Pagila | 2.7 s | 6.0 s | None |
| PostGIS on version 15, 105,000 rows | 1.0 s | 2.0 s | The owner of the extension's `spatial_ref_sys` |
| The 5,000 tables, with commit add4b200 | 5.1 s | 416 s | Not compared again |

Sending each definition with its follow-up requests reduced three round trips to one, but showed no gain, and was reverted. At a load average of 110 to 130, 300 tables took 10.8, 22.2 and 9.2 s
without it, and 19.4, 22.0 and 13.6 s with it. It was not timed on a quiet machine.

## The 5,000 tables on 0.2.0

These are single runs of an optimized build of commit 2549bae0 on version 18, with all data on tmpfs. The 32 cores were busy, at a load average of 19 to 110.
Each table has a primary key, three rows, a vector column, a policy and a grant.

| Command | 50 tables | 5,000 tables |
|---|---|---|
| `psql` on a local server | 0.12 s | 9.7 s |
| The same in one transaction | | 6.8 s |
| The same with a savepoint for each statement (`ON_ERROR_ROLLBACK`) | | 43 s |
| `psql` on a branch, with a commit for each statement | | 131 s |
| `import` | 4.8 s, and 2.1 s in a second run | 214 s, of which the final `ANALYZE` took 18 s |
| `import --check` | 4.2 s | 206 s |

After the large import, the 260,045 lines of `pg_dump` were equal to those of the local server, except for the random `\restrict` key.

The import's backend used about 120 s of CPU time. One cause is the savepoint for each definition, which also slows the local server. In a profile of 3 s during `CREATE TABLE`,
`AtEOSubXact_cleanup`, `AtSubCommit_smgr` and `smgrGetPendingDeletes` had at least 31% of the backend's samples. In that phase the backend also waited for the client in
at least 37% of 600 samples of `pg_stat_activity`. The later phases of the script, `--check` and `psql` on a branch were not profiled, and nothing was changed.
