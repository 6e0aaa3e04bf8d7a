# A diff missed an added column's values, and several kinds of object

**Found by** a model that reviewed the recorded limits.

| Missed | Cause | Fix |
|---|---|---|
| A backfill of an added column | Only common columns were hashed | A row is updated if the column differs from the value that `ADD COLUMN` gave it |
| Large objects | They are no table | Each is a row, with its owner, grants and content |
| Passwords | `pg_roles` hides them | A second session compares hashes of the verifiers, and prints neither |
| Operator classes and families, conversions, foreign servers, user mappings, some owners, other databases' existence | Not listed | Listed |
| Two sequences that had both advanced by under 32 values | Equal values after a recovery counted as equal | One side must be in that recovered state, and an unlogged sequence has none |
| SQLite's `user_version` and `application_id` | Not in `sqlite_schema` | Listed |

**Tests.** `diffs::count_added_columns_and_large_objects`, `diffs::report_changed_passwords`, and new cases of `diffs::report_exactly_the_changed_objects`,
`diffs::report_only_the_changed_sequences` and `branch_diff::count_the_rows_of_changes_that_leave_pages_or_json_equal`. Only a superuser can create an operator class, so no test has one, or a foreign server.

**Cost.** A diff reads all large objects, and opens two more sessions if the branch has roles. That was not timed.

**Limits.** Only the tenant and admin tokens may read verifiers, so a diff with another compares no passwords. A fork's sequence has the same state wherever its parent
stands among the 32 reserved values, so `--base` cannot show the parent's use of those without calling every new fork different.
A `nextval` among them writes no WAL, so both branches and their histories are the same whether it preceded or followed the fork. A checkpoint ends the reservation, and in a trial the diff did report the use after a fork
of the head. `diff_misses_reserved_sequence_values.py` therefore forks at an LSN.

**Regressions.** Model testers found that the diff failed with a stored `role` or `quote_all_identifiers`, and with another encoding in a shared catalog. It also reported temporary tables' comments,
and missed a grant to a built-in role. Its sessions now reset those settings, and invalid bytes are escaped. `diffs::report_changed_passwords` has these cases.
