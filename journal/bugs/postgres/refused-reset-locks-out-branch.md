# A refused reset locked a branch out on full disks

Found by a model tester of the PostgreSQL fixes. A reset of a branch with unlogged rows got 503 after 20 s, and each later login got 53100.

## Cause

The [clean stop before a removal](undelete-loses-unlogged-rows.md) began whatever the disks' state. It cannot be undone, and it cannot end until the disks accept
its persist. Meanwhile nobody can log in to drop a table.

## Fix

The owner first asks the log whether the tenant's disks are full. If so, or if they already refuse a persist, the request gets `storage_full` and no instance stops.

| Other option | Why it lost |
|---|---|
| Persist first, as a probe | The rows can be in the server's buffers, which only a shutdown writes. A refused probe also stays pending |
| Start the server again on the unpersisted files | A volume belongs to one sandbox's user ID and shared memory |

## Test

The test of this fix was removed with it; see below.

## Cost and limits

The size of a stop's persist is unknown in advance, so the request is also refused if it would have fitted into the share for deletions. A purge is not affected.

The lockout remains if the stop's own persist fills the disks, or if the tenant is also at its storage quota, which the log reports in the same way.

**Later.** [Unlogged tables are stored as logged ones](../../decisions/unlogged-tables.md), so no instance stops before a removal, and this fix and its limits are gone.
`full_disks::keep_commits_of_a_branch_that_is_reset_on_a_full_disk` in `tests/system/postgres` covers a reset on full disks.
