# Relcache files without a stored format

## Problem

PostgreSQL caches the descriptors of its system catalogs in two files named `pg_internal.init`, and removes them at each start. So the first backend of every fork rebuilt them:
it opened about 130 relations, and read their rows in five catalogs.

## Options

| Option | Verdict |
|---|---|
| Persist the files, and remove them during the replay as a standby does | No. A checkpoint between a commit and its removal of the file can persist a stale one |
| [Keep them in `pg_wal`](postgres-file-requests.md#what-is-left), so that their removal is committed in order | No. It needs four conditions, of which one concerns nodes of earlier releases, and a mistake reads a rewritten catalog's former file. A parent without a login since its last `ANALYZE` would have none |
| The node caches the files of a tenant's first instance | No. The server trusts their content, so native code in a fork could corrupt the memory of `main` |
| The node's `initdb` provides the files, and the server reloads every row of `pg_class` itself, as it does for an entry without an owner | Only for shared catalogs. The server does not apply a changed `relfilenode` there, and that of a shared catalog is in the relation map |
| The same files, and the library copies the current rows into them at each login | **Chosen** for the other catalogs |

No tenant can alter a system catalog. So a descriptor differs between databases only in its row of `pg_class`: the statistics, the frozen IDs, and the file number after `VACUUM FULL` or `REINDEX`.
Nothing is stored, so there is nothing to invalidate, and it works for every database and for the branches of earlier releases.

The library reads the rows when the server opens the file. No relation is open then, so it scans the pages as `CREATE DATABASE` does, under a lock on `pg_class` and with a catalog snapshot.
The backend has already joined the invalidation queue, and accepts no message until the server has loaded the result. It therefore receives one for every change that the snapshot lacks.

The scan ends after 32 pages. If a rewrite has moved a row further, the server rebuilds and stores its own files, as before.

## Wrong guesses

- Single-user mode writes the files only on version 18. Before that, the end of its recovery resets the caches, which suppresses the write. So `initialize.sh` ends with a postmaster, to which the node logs in once.
- The prototype's gain was 8 ms of 64. I expected the 100 requests of the rebuild to go, but the first statements read many of the same pages.

## Result

| Version 15, one short job | Before | After |
|---|---|---|
| File requests of the first backend | 188 | 148 |
| File requests of the second | 34 | 16 |

The instances' CPU per branch job fell by 8%, 5% and 3% in [three runs](postgres-process-costs.md#measurements).
A node that creates no tenant runs `initdb` at its 16th start, which takes about a second of CPU.

A model tester raced logins with parallel workers against `VACUUM FULL` and `VACUUM FREEZE` of random catalogs on versions 15 and 18, and found no error in 310 logins.
