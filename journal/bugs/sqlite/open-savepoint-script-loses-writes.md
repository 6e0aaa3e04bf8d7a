# A script that left a savepoint open lost its writes

**Found by** a model tester of the Hrana fixes. Python's `libsql` ran `SAVEPOINT batch; INSERT ...`, another write and `commit()`. Every
call returned, and the first row was missing.

**Cause.** The client does not count `SAVEPOINT`, so it closes the stream. Only a last statement that began a transaction was refused.

**Fix.** [The rule for closing pipelines](../../decisions/hrana-closing-pipelines.md): the last statement fails with `SQLITE_MISUSE` if any transaction is
open after it. Keeping the transaction lost, because the client's flag would stay set and `commit()` would send nothing.

**Still open.** `Connection.executescript()` hides that error. If `execute()` then writes, `commit()` returns.
`tests/known_issues/open_savepoint_script_loses_writes.py` shows it.

**Test.** `test_script_with_open_savepoint` in `tests/clients/python_transactions.py`.

**Cost.** Such a script must begin with `BEGIN`, or release its savepoint.

**Later.** [Session URLs](../../decisions/hrana-session-urls.md) decide what was open here, and that script was removed.
