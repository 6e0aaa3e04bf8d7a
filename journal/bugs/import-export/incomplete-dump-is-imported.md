# A failed or truncated script was imported

**Found by** a model tester of the operator's tools. The second of two dumps ended in `ROLLBACK; -- due to errors`, and another
script was cut after a valid prefix of an `INSERT`. Both imports succeeded.

**Cause.** Only an empty schema counted as a failed dump, and a last statement needed no semicolon.

**Fix.** That comment fails the import. For both engines, so does a missing semicolon at the end of a script of several
statements.

**Cost.** Such a script needs its last semicolon even if it is complete.

**Tests.** `refusals::refuse_bad_files_by_cause_and_leave_the_branch_empty` in the transfer tests, and
`imports::leave_nothing_after_failure` in the PostgreSQL tests.
