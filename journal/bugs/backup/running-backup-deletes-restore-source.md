# A backup that began before a restore replaced its source

Found by a model tester of the fixes to the catalog and backups.

## Symptom

An operator purged a tenant to restore it in place. `create` began, the restore began and was interrupted, and `delete --keep 1` removed its source.

## Cause

`create` looked for incomplete tenants only before its copy.

## Fix

A backup of the whole cluster lists the tenants again before it is published. It fails for an incomplete tenant whose name is in a backup, and
makes another pass for a complete one, up to twice.

A `create` that ends between the purge and the start of the restore sees an ordinary deletion. The error message and the manual therefore say
to suspend `delete --keep` first.

## Rejected options

A lock for `restore` needs write access to the location, and ends with an interrupted command.

## Tests

`overlaps::detect_a_restore_that_begins_during_the_copy` in the backup tests.

## Cost

A second lookup in the catalog for each tenant.
