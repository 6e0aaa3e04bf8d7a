# `pagefork sql` hid PostgreSQL's warnings

**Found by** a model tester of the clients. A `REVOKE` without effect printed nothing, and exited with 0.

**Cause.** The command's connection discarded every notice.

**Fix.** It prints them to standard error, as `psql` does.

**Test.** `commands::run_sql_command` in `tests/system/postgres`.
