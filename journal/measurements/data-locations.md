# Where tenants' data is on disk

This is how the list in [Disk encryption](../../docs/operations/disk-encryption.md) was checked.

Random marker values were written as rows of both engines, as an imported SQLite file, as names and as SQL text. The load included a 60 MB transaction, an index build,
a large temporary table, copies of tenants, a diff and a backup. A search covered every file of the cluster and of the `TMPDIR`s of nodes and client, `/dev/shm`, and, during the load,
the deleted files that each process had open. It found markers only in the listed locations, and none in the nodes' `TMPDIR`.

The rows for swap, core dumps, credentials and the SQLite extension, and the controller's audit log and keys, come from the source and not from that search.

## The paths

| Machine | Location | Content |
|---|---|---|
| Storage node | `layers/` in its data directory | Every row, with its history |
| Log node | `raft/` | Recently written rows, and the names of tenants and branches |
| Controller | `replication/` | Tenants' names, the audit log and the cluster's keys |
| Query node | `tmp/` and `postgres/spill/` | Rows of large transactions, sorts and temporary tables. The files have no names, so a search of the directory does not show them |
| Query node | `tenant-directory` | Tenants' names |
| Any node | Its standard error, or `logs/` of `pagefork up` | The names of tenants and branches. That search found no row or SQL text there |
| Any node | Swap, a hibernation image and core dumps | Whatever was in memory, including PostgreSQL's shared memory. Encrypt or disable them |
| Any node | The `--secret-file` and `--tls-key`; `admin-token` and `cluster.json` of `pagefork up` | No rows, but access to all of them |
| Client | `TMPDIR`, by default `/tmp` | Copies of whole databases during an import, an export, `--template` and `--detach`. The SQLite extension keeps its journals and temporary files there |
| Client | The files of `export`, and their directory | Rows |
| Backup location | Every object | Rows and names, unless the backup is encrypted, which also protects it from the bucket's operator |
| Usage location | Every object | Tenants' names |
