# `commit()` returned after a script's own transaction was discarded

**Found by** a model tester of [an earlier fix](failed-script-makes-commit-silent.md). A connection's `executescript()` hid an error
between `BEGIN` and `COMMIT`, and `commit()` stored nothing.

**Cause.** The reply reported autocommit, so Python's `libsql` sent no `COMMIT`.

**Still open.** Reporting the transaction as open was tried and undone, because [a retry applied twice](unknown-script-commit-reports-abort.md).
No reply serves both methods: see [the rule for closing pipelines](../../decisions/hrana-closing-pipelines.md).
`tests/known_issues/commit_after_failed_script_reports_success.py` shows it.

**Later.** [Session URLs](../../decisions/hrana-session-urls.md) decide what was open here, and that script was removed.
