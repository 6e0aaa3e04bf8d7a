# Schema changes in a PostgreSQL branch's history

## Problem

The catalog called every change of `engine_tag` a schema change, but PostgreSQL stored its size there. So a checkpoint was a schema
change and a `DROP TABLE` was none, and the tutorial's recipe reset `main` to a state with no tables.

## Options

| Option | Result |
|---|---|
| Report no schema changes for PostgreSQL | Safe, but leaves no way to find the position before a mistake. Not built |
| Look for cache invalidations in the WAL's commit records | Needs a WAL parser on the commit path, and `ANALYZE` and temporary tables have them too. Not built |
| The session library tells the file system | Chosen. It costs one FUSE lookup for each transaction with a definition, and none for others |

The count of changes is the high half of `engine_tag`, which was zero in stored data, so no format changes. The lookup precedes the
commit record, so the tagged commit can be early but never late, and `previous_lsn` never contains the change. `DROP DATABASE`
destroys the database before its commit, so it reports when it starts.

A first draft recognized temporary tables by clearing PostgreSQL's flag for temporary access around each statement. An error would
have left the flag cleared, and `ON COMMIT` actions depend on it. The object access hook replaced it.
