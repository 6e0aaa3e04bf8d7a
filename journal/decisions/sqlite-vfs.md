# The SQLite VFS and the connection pool

Figures are from the machine and driver that sql-execution.md describes, unless they name a cluster.

## Pooling across branches

A job runs on a fresh branch, and each request is a new session, so a connection per session or per
branch parses the schema again and again.

| Autocommit point read, 60 tables and 120 indexes, 32 branches | µs of CPU |
|---|---|
| A new connection per request | 464 to 645 |
| Pooled by tenant, engine tag and pragma settings | 23 to 28 |

Such a connection takes 196 KB. The schema cookie cannot be the key, because siblings reach equal cookies
with different schemas. A hash of `sqlite_schema` would need a read of it per request (not built). The
tag is random, arrives with the lookup, and changes with every commit that changes the schema.

The pragma settings are part of the key, so nothing is ever undone on a connection. The alternative,
resetting each pragma at release, expires every prepared statement (from SQLite's source; not built).

What else a connection caches, and whether a test fails when the protection is removed:

| Cache | Protection | Test fails without it |
|---|---|---|
| Pager, and FTS5's index structure | After a change of snapshot, the pager's check of the change counter reads bytes that match no header | Yes |
| FTS5's options, validated by a counter that siblings share | A nested write to a `_config` table changes the tag | Yes |
| Schema edited through `writable_schema` | Every such commit changes the tag | Yes |
| Schema of a connection that temporary tables bind to a session | Reset when the tag differs | Yes |
| Schema after a rolled-back change | The connection is not pooled | No: SQLite also resets it |
| Planner statistics | `ANALYZE` changes the tag | Not tested; affects only plans |

`SQLITE_FCNTL_RESET_CACHE` looks like the way to clear the pager, but FTS5 watches `data_version`, which
the failed check is known to advance.

## One lookup per transaction

The lookup takes the branch lock, and its answer selects the connection. So whether a statement writes
must be known before it is compiled, and is read from its keywords. A deferred `BEGIN` is held back until
the next statement. When the keywords are wrong, `xLock` takes the lock, and a statement that turns out to
be stale before it has returned anything starts again.

An open transaction repeats the lookup once a second, to notice a reset or a revoked token. Failing at
once would cost a round trip per statement.

## Commit

Writes are published at `SQLITE_FCNTL_COMMIT_PHASETWO`. `xSync` also fires for a rollback, and precedes
VACUUM's truncation. Batch atomic writes are skipped after a cache spill. Past 2 MiB, dirty pages move to
a sparse unlinked file at their own offsets, so the index in memory is one bitmap.

SQLite ignores some I/O errors: `integrity_check` reports a failed read as corruption. Each callback
therefore records its error, the session reports that one, and a commit is refused while one is recorded.

On a local cluster of the development build with all replicas on one disk (one run, load average about
90), a 1.1 GiB table loaded in one statement in 6.4 s. A query node with a budget of 128 MiB peaked at
166 MiB resident.

## Read-ahead

| Cold scan of 205 MB | Requests | MB/s |
|---|---|---|
| One page per request (3 scans) | 50,130 | 28 to 55 |
| Windows that double up to 256 pages, four at a time (9 scans) | 207 | 341 to 1,426, median 745 |

The first version detected only ascending misses. `integrity_check` visits cells in descending order, and
did not finish within 120 s on the 1.1 GiB database. With both directions it takes 3.3 s there.

A table whose leaves are more than 16 pages apart is not prefetched. Reading child pointers from interior
pages would cover that without waste (not built).
