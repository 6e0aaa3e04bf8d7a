# The backup job deleted the only copy of what a forced recovery had lost

Found by a model tester of the fixes to the catalog and backups.

## Symptom

After a forced recovery lost a tenant, a branch or commits, `create` and `delete --keep 1` removed the backup that had them, without a warning.

## Cause

A common tenant counted as evidence that the missing ones were deleted, and a higher LSN as evidence of a continued history. A recovery keeps
other tenants, and raises every LSN.

## Fix

A backup expires only if a newer one excludes a recovery between the two.

- For each common tenant, either the newer LSN is below those that a recovery assigns, or some timeline is live in both. A recovery gives every branch a new timeline.
- For a missing tenant, the root records the controller's map version, which a recovery raises to the time in microseconds. Either the newer
  version is below such values, or the two differ by less than 100,000.

## Rejected options

- Keeping the last backup of every deleted tenant makes `--keep` unbounded in a cluster with short-lived tenants.
- Comparing LSNs with a backup's time depends on the clock of the machine that runs `create`.

## Tests

`forced_recovery::keep_the_last_backup_of_lost_commits` and `keep_the_last_backup_of_a_tenant_that_the_directory_lost` in the backup tests,
each with two recoveries.

## Cost

Backups have format version 2, which 0.1.0 cannot read. The last backup before a recovery of the log must be deleted by its ID, even if nothing
was lost. So must one after which every branch of a once recovered tenant was reset or deleted.
