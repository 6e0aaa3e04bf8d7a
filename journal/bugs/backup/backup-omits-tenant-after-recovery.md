# A backup silently omitted a tenant that a forced recovery had lost

Found by a model tester of the operator's tools.

## Symptom

A forced recovery lost a tenant's creation, but the directory still listed it. `create` succeeded without it, and `delete --keep 1` removed its only copy.

## Cause

`create` omitted every listed tenant that its partition could not describe.

## Fix

`create` fails if any backup has such a tenant's name, and its message names both causes. It is the check that
[protects an incomplete restore](backup-during-restore-deletes-tenants.md).

## Rejected options

A warning does not stop the `delete` that follows in a cron job.

## Tests

`overlaps::keep_the_source_of_an_incomplete_restore` in the backup tests reaches the check through an incomplete restore.
`forced_recovery::refuse_to_omit_a_tenant_that_the_log_lost` reaches it through a recovery.

## Cost

Backups of the whole cluster fail until the tenant is restored or deleted.
