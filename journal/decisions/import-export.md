# Import and export of SQLite files

Times are from a release build without LTO, on a 32-core machine with a load average near 90. Each is a single run.

## Pages or SQL

`sqlite3 app.db .dump | pagefork sql` already worked, but it parses every row and rebuilds every index on a query node.
A branch is a byte array, so a file can be staged as it is.

| Input | Time | Rate |
|---|---|---|
| A file of 305 MB: 5 million small rows and an index | 2.5 s | 122 MB/s |
| The same, not in the kernel's cache | 2.7 s | 114 MB/s |
| The same, with `--skip-integrity-check` | 1.8 s | 170 MB/s |
| A dump of 118 MB, for a database of 64 MB | 5.5 s | 21 MB/s of SQL. The `sqlite3` shell takes 7.2 s to a local file |
| 3,000 files of 205 kB | 4.7 s | 640 tenants a second. The second run, which only compares, takes 2.3 s |

A dump runs in a local database, which is then imported. Running it on the branch (only reasoned about) would be atomic
only for a script without its own `COMMIT`, and would spend the tenant's SQL quota. The cost is local disk space.

`bench transfer`, with three replicas:

| Size | Import, with check and read-back | Export from layer files, with fsync | Peak memory: command, both query nodes |
|---|---|---|---|
| 1 MB | 42 ms | 28 ms | 38 MB, 110 MB |
| 192 MB | 162 MB/s | 570 MB/s | 45 MB, 149 MB |
| 1,153 MB | 175 MB/s | 447 MB/s | 45 MB, 143 MB |

At 1,153 MB the import took 3.6 CPU-seconds in the command, 4.9 in the query node, 10.6 in the log nodes and 10.7 in the
storage nodes. Replication dominates, so the transfer code was not tuned further.

## What "verified" means

| Check | Catches |
|---|---|
| Header against length | Truncation, encryption, foreign formats. It costs nothing, so the server does it too |
| `quick_check` | A preallocated file that was copied in part, and other corruption. It adds about 40% above |
| A checksum from a first pass, compared before the commit | Damage in transit, and a file that changed between the passes |
| Reading the branch back | Anything between the query node and the storage nodes |

The checksum could travel in an HTTP trailer and save the first pass, but proxies drop trailers. That pass runs beside
`quick_check`, which reads the file anyway.

`quick_check` failed on a valid database with a collation that only its application defines. A substitute collation
could report false corruption, so such a database is checked table by table, without the tables that SQLite cannot open.

## Files that are in use

An ordinary read-only connection creates `-wal` and `-shm`, and writes read marks. `readonly_shm=1` avoids that if both
exist, and `immutable=1` if neither does. A hot journal, or a `-wal` alone, is recovered in a copy. Parsing the log
ourselves would avoid the copies, but would have to reproduce SQLite's protocol with a live checkpointer.

## Rerunning a directory

A manifest of finished files can be lost, or be wrong after a tenant is deleted. Comparing each file with its tenant
needs no state, and also completes a verification that was interrupted. It reads everything again, at the rate of an export.

## The schema's tag

The `engine_tag` records whether a definition names a function that cannot yield. An import does not know. Setting both
bits would send every statement of every imported database to the low-priority threads for good. A second commit with the
right bits would make the import two commits. Instead a third bit tells each connection to scan `sqlite_schema` once
when it parses the schema, and the next schema change stores the result.

## A bug that the tests found

A refused upload leaves its body unread, so the server closes the connection. A client that had already sent the whole
body reused that connection, and its next request failed. Such a response now has `Connection: close`.
