# A repeated `commit()` returned after its transaction was rolled back

**Found by** a model tester of [an earlier fix](failed-commit-is-committed-later.md). After a deferred foreign key had failed
`commit()`, the program inserted the parent row and committed. The child row was missing.

**Cause.** The reply to the failed commit reported autocommit, so Python's `libsql` began a new transaction, or sent nothing.

**Still open.** Keeping the client in an aborted transaction was tried and undone, because it
[discarded later scripts](failed-commit-discards-later-scripts.md). No reply serves both programs: see [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md).
`tests/known_issues/repeated_commit_reports_success.py` shows it.
