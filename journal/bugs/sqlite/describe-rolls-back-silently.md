# A rollback went unnoticed, and half of a transaction committed

**Found by** a model tester of SQLite, in three forms.

| Request | Result |
|---|---|
| `describe`, which Python's `libsql` sends before each statement, failed to read a page of an FTS5 table | SQLite rolled back. The retried statement and `commit()` succeeded without the earlier rows |
| A `sequence` began a transaction and then got `SQLITE_FULL` | The next statement ran in autocommit |
| A `sequence` set `foreign_keys = OFF` before its `BEGIN`, and the node failed | The retry ran without the pragma, and cascaded |

**Cause.** The Hrana stream sampled the session's state around a request, and not at all around `describe`.

**Fix.** `begin_call` and `finish_call` surround every call of the session, and each statement of a script. The only rollbacks that are
not aborts are those after a constraint, and a failed `COMMIT`. An unknown outcome of `RELEASE` no longer counts as an abort.
The state stayed in the stream, because a session must match stock SQLite in the equivalence tests.

**Tests.** `abort_a_transaction_that_a_description_rolled_back`, `abort_only_the_transaction_that_a_script_leaves_unfinished` and
`keep_the_pragmas_that_a_script_set_before_its_transaction` in `tests/system/sqlite/hrana/aborts.rs`. All failed without the fix, which has no cost.
