# A fork lacked pages of an index that was built during a checkpoint

Found by reading which `fsync` calls the page file system ignores.

## How it showed

`strace` delayed the first write of a `CREATE INDEX`, and another session took a checkpoint. A fork at the LSN of the commit failed with
`could not read block 1`. Forks at the head start checkpoints, and a busy machine can stall a backend for the length of one.

## Cause

Index builds and table rewrites bypass shared buffers. They log a page and then write it. If a checkpoint runs between the two, recovery begins
after the record, and the persisted files lack the page. PostgreSQL covers that with an `fsync` before the commit. The page file system ignores
it, on the assumption that WAL restores everything after a checkpoint.

## Fix

The library persists the files before the commit of a command during which the redo position has changed.

| Other option | Why not |
|---|---|
| Persist at each `fsync` of a relation by a backend | Version 15 syncs every new index, so each migration would make its fork copy the parent's replayed pages |
| Delay checkpoints during such commands | A long index build would make every fork replay its WAL |

## Hash indexes

An insert into a hash index extends its file outside shared buffers too, and the fix does not cover inserts. This is from reading: the backend holds the metapage's exclusive lock
meanwhile, and has just dirtied that page. A checkpoint that begins after the record therefore waits for the extension, unless an earlier checkpoint wrote the metapage in the instant between the insert's two locks. That was not reproduced.
