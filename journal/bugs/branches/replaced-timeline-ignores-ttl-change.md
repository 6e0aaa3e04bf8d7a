# A reset could not be undone after a change of the TTL

Found by a model tester of branch history.

## Symptom

A branch with a TTL was reset, and then renewed, made permanent or protected. The replaced timeline was purged at the former expiry time,
although its branch was live.

## Cause

The reset copied the branch's `expires_at` into the replaced timeline's deadline, and nothing revised it.

## Fix

The replaced timeline gets the full retention period, and the expiry of its branch purges it. The upgrade extends the deadlines that an
earlier release shortened. The list of deleted branches shows the earlier of the two times.

## Rejected options

Revising the deadlines at each TTL change takes time proportional to the number of resets, and keeps two copies of one time.

## Tests

`branch_identity::keep_a_replaced_timeline_after_a_ttl_change` in the catalog's tests. The simulator's model had the same rule, and now has the new one.

## Cost

A new version of the catalog's rules.
