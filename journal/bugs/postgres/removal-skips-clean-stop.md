# Deletions and resets skipped the clean stop

Found by model testers of the clients and of the PostgreSQL fixes. In each case the undeleted branch had no unlogged rows, despite [the clean stop before a removal](undelete-loses-unlogged-rows.md).

| Trigger | Cause | Fix | Test in `tests/system/postgres/unlogged.rs` |
|---|---|---|---|
| A reset to a recent timestamp, on an idle log | The trial of the record used the last entry's time, and refused the timestamp as future | It uses the time that a new entry would have | `keep_rows_after_a_reset_to_a_recent_timestamp` |
| A deletion while storage pauses for 7 s | A listing of files that took over 5 s counted as no unlogged table | The request waits 20 s for it, and then gets `unavailable` | `keep_rows_after_a_deletion_during_an_outage` |
| A deletion while the log pauses for 16 s | A failed lookup skipped the stop, and the record succeeded after the pause | The request gets the lookup's `unavailable` | The same |
| A tenant's deletion, while one instance needs over 5 s to stop | The others' hold ended, and a client started one again | They hold for 30 s. A second pass stops the instances that have started meanwhile | `keep_rows_after_a_slow_deletion_of_a_tenant` |
| A tenant's deletion, while a client opens a stopped branch and another stops within 1 s | The second pass followed only a slower stop | It always follows | `keep_rows_after_a_fast_deletion_of_a_tenant` |
| A removal during an idle stop, while a login waits | The hold depended on the stop's first reason, so the login started the branch again | The removal sets the hold separately | `keep_rows_after_a_deletion_during_an_idle_stop` |

## Cost and limits

During a storage outage, a running PostgreSQL branch may be removable only with `purge`. After a refused deletion of a tenant, logins to its stopped instances wait for up to 30 s.

A login that starts an instance between the last stop and the removal's record still loses that branch's unlogged rows:
`tests/known_issues/login_before_tenant_deletion_record_loses_unlogged_rows.py`. Each node could refuse to start the tenant's instances for some time.
That was not built: such a refusal must end at an undelete or a failed deletion, and a node without an instance has no volume whose fence reports the outcome.

## Later fix

[Unlogged tables are now stored as logged ones](../../decisions/unlogged-tables.md), so a removal needs no stop, and the remaining cases are gone.
