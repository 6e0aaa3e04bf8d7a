# After one failed commit, later scripts stored nothing

**Found by** a model tester of [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md). The commit of a `with` block failed. Every later
`Connection.executescript()` returned and was discarded, while queries worked.

**Cause.** The stream stayed aborted, and that method hides the refusal. The same happened after a failed `INSERT OR ROLLBACK ... RETURNING`,
and after a script that failed before its `COMMIT`.

**Fix.** These three aborts are undone. Limiting the first to deferred keys and `SQLITE_BUSY` lost: those are ordinary failures of a commit.

**Test.** `test_script_after_failed_commit`, `test_script_after_rollback_by_cursor` and `test_script_that_skips_commit` in `tests/clients/python_transactions.py`.

**Cost.** [A repeated `commit()` again returns](repeated-commit-reports-success.md). That loses one transaction, whose error the program
has seen. The abort lost any number, without an error.
