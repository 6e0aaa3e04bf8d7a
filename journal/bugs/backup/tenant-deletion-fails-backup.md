# A tenant's deletion failed the backup of the whole cluster

Found by a model tester of the fixes to the catalog and backups.

## Symptom

With a deletion every 0.1 s among 300 tenants, up to 13 of 30 backups failed, and blamed an incomplete restore.

## Cause

A tenant that is deleted between its listing and the lookup of its fingerprint looks like one that its partition has lost.

## Fix

`create` looks such a tenant up again for 3 s. It omits a deleted one, copies one whose creation or undelete has completed, and fails otherwise.

## Rejected options

Repeating the whole listing meets the next deletion.

## Tests

`overlaps::omit_a_tenant_that_is_deleted_after_its_listing` in the backup tests.

## Cost

`create` takes 3 s longer to fail for an incomplete tenant. It still fails during a `restore --as NAME` if a backup has a tenant of that name.
