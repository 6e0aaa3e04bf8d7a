# An abandoned `CREATE DATABASE` left its copy in the branch

**Found by** a model tester of the PostgreSQL fixes. The checkpoint that [protects copied sequences](bug-copied-sequence-repeats-values.md) and the persist beside it caused it.

**Symptom.** A client that disconnected near the statement's end left 28 MB in one case and 109 MB in another. No statement removes the files.

**Cause.** `finish_database_copy` waits after the server has dropped its cleanup callback. The session's end then refuses the commit, so the transaction aborts without a cleanup.

**Open.** Authorizing the commit before the wait would let it follow a revocation, which is worse. Removing the directory on abort has not been tried.
`tests/known_issues/abandoned_create_database_leaks_storage.py` shows it.
