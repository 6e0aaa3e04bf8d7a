# A reset that got 429 ended the branch's sessions

Found by a model tester of the clients. The tenant exceeded `branch_ops_per_second`, and its branch had an unlogged table. The reset was refused, but the sessions got 57P01, and logins waited for 5 s.

## Cause

The [clean stop before a removal](undelete-loses-unlogged-rows.md) precedes the record, and the quota admits a request only when its record is appended.

## Fix

[Unlogged tables are now stored as logged ones](../../decisions/unlogged-tables.md), so no stop precedes a removal.
