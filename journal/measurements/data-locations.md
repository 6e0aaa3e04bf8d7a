# Where tenants' data is on disk

This is how the list in [Disk encryption](../../docs/operations/disk-encryption.md) was checked.

Random marker values were written as rows of both engines, as an imported SQLite file, as names and as SQL text. The load included a 60 MB transaction, an index build,
a large temporary table, copies of tenants, a diff and a backup. A search covered every file of the cluster and of the `TMPDIR`s of nodes and client, `/dev/shm`, and, during the load,
the deleted files that each process had open. It found markers only in the listed locations, and none in the nodes' `TMPDIR`.

The rows for swap, core dumps, credentials and the SQLite extension, and the controller's audit log and keys, come from the source and not from that search.
