# An abandoned `CREATE DATABASE` left its copy in the branch

**Found by** a model tester of the PostgreSQL fixes. The checkpoint that [protects copied sequences](../postgres/copied-sequence-repeats-values.md) and the persist beside it caused it.

**Symptom.** A client that disconnected near the statement's end left 28 MB in one case and 109 MB in another. No statement removes the files.

**Cause.** `finish_database_copy` waits after the server has dropped its cleanup callback. The session's end then refuses the commit, so the transaction aborts without a cleanup.

**Fix.** On such an abort, the preloaded library repeats that callback's steps: it drops the buffers and sync requests, removes the directory, and
logs the removal for forks and recoveries. Authorizing the commit before the wait lost, because the commit could then follow a revocation.

**Test.** `database_copies::remove_the_copy_of_an_aborted_statement` in `tests/system/postgres`.

**Limits.** A kill of the instance or a fork during the statement keeps the files, as a crash of any PostgreSQL server does.
After an immediate stop during the statement, stock PostgreSQL 18 kept a directory of 85 MiB that no database used.
