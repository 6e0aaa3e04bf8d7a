# An empty backup replaced the last copy of a tenant

Found by a model tester of backups.

## Symptom

A tenant was deleted during `create --tenant acme`, which published a backup of no tenant. `delete --keep 1` then removed the last real one.

## Cause

A tenant that disappeared during its copy was omitted, also if it was named or the only one, or had been undeleted since.

## Fix

After such a copy, `create` lists the tenants again. It fails if a named tenant is missing or none remains, and copies a tenant that has
returned. An empty backup of an earlier release supersedes no other; see
[journal/bugs/backup/backup-during-restore-deletes-tenants.md](backup-during-restore-deletes-tenants.md).

## Rejected options

Failing for every deleted tenant leaves a cluster with short-lived tenants without backups.

## Tests

`overlaps::omit_only_unnamed_tenants_that_stay_deleted` in the backup tests.

## Cost

One more listing if a tenant was deleted.
