# A SQLite diff failed if its query node restarted

**Found by** a model that read the diff's code. The diff ended with an error, although both positions were still retained.

**Cause.** It began new transactions only after an idle period.

**Fix.** After a lost connection or stream it repeats the table, up to 30 times. Both positions are immutable. A PostgreSQL diff still fails, because its snapshots end with their sessions.

**Test.** `branch_diff::continue_a_diff_after_a_restart_of_the_query_node`.
