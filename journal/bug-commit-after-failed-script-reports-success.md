# `commit()` returned after a script's own transaction was discarded

**Found by** a model tester of [an earlier fix](bug-failed-script-makes-commit-silent.md). A connection's `executescript()` hid an error
between `BEGIN` and `COMMIT`, and `commit()` stored nothing.

**Cause.** The reply reported autocommit, so Python's `libsql` sent no `COMMIT`.

**Fix.** [The rule for closing pipelines](hrana-closing-pipelines.md): if the transaction had changed anything, the reply reports it as
open, and the next request that assumes it is refused. That file names the case that remains.

**Test.** `test_failed_script_with_own_transaction` and `test_failed_script_without_changes` in `tests/clients/python_transactions.py`.

**Cost.** After such a script a Python program must call `rollback()`, as with a local file.
