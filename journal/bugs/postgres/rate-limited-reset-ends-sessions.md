# A reset that got 429 ended the branch's sessions

Found by a model tester of the clients. The tenant exceeded `branch_ops_per_second`, and its branch had an unlogged table. The reset was refused, but the sessions got 57P01, and logins waited for 5 s.

## Cause

The [clean stop before a removal](undelete-loses-unlogged-rows.md) precedes the record, and the quota admits a request only when its record is appended.

## Open

No rows are lost, and no fix was built. It would admit the request before the stop, and append its record without a second admission. `tests/known_issues/refused_reset_ends_sessions.py` shows the bug.
