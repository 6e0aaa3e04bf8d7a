# State outlived a script's transaction in a PostgreSQL import

**Found by** a model tester of the operator's tools. After `SET LOCAL search_path` in a `DO` block, a later `DELETE` emptied the
wrong table.

**Cause.** An import is one transaction, and emulated the end of the script's transactions from top-level tokens alone.

**Fix.** The import reads the session's settings after each statement, or each series of `INSERT` and `COPY`, and refuses a change
that the statement does not name. If any definition mentions an `ON COMMIT` action, it does the same for new temporary tables.
Undoing such changes lost, because the server does not reveal which are local. The import also parses nested arguments of
`set_config`, applies `READ ONLY`, restores the modes of constraints at `COMMIT`, and fires deferred constraint triggers after a
statement outside a block.

**Remaining.** `now()` is the start of the import. A custom setting is not seen if its name is computed, or appears only in an
`INSERT`. A setting that one `INSERT` changes and a later one of the same series restores is not seen either.

**Cost.** Scripts whose functions change a setting for the whole session are refused too. In one run on a busy machine, 1,000
definitions took 3.4 s instead of 2.4 s, and 5,000 `INSERT` statements 2.3 s instead of 2.2 s.

**Tests.** `imports::match_psql` and `imports::leave_nothing_after_failure` in the PostgreSQL tests.
