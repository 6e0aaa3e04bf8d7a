# The backup job deleted the source of an interrupted restore

Found by a model tester of deletions.

## Symptom

A restore into a new cluster was interrupted with one of two tenants complete. The manual's cron job backed up that tenant, and
`delete --keep 1` removed the only copy of the other.

## Cause

`delete --keep` took any newer backup of a whole cluster as a replacement for an older one.

## Fix

A backup expires only if a newer, verified one shares a tenant with it, by ID and creation time, and has no shared tenant at an earlier LSN.
A shared tenant shows that both come from one cluster, which therefore deleted the missing ones. Restored tenants have new IDs or creation
times, so a lost cluster's last backup stays until it is deleted by its ID.

`create` refuses a backup of the whole cluster while a tenant is incomplete whose name some backup contains. A rerun of the restore therefore
selects the same backup, and a tenant that is restored in place does not look deleted.

## Rejected options

- Matching tenants by name accepts an empty tenant that an application created in the new cluster.
- A lock for `restore` needs write access to the location, and ends with an interrupted command.
- Publishing the partial backup as one of named tenants lets an abandoned restore silently age the newest backup of the cluster.

## Tests

`overlaps::keep_the_source_of_an_incomplete_restore` in the backup tests.

## Cost

After a cluster or all tenants of a selection are replaced, one backup must be deleted by its ID. During an incomplete restore, the other
tenants must be named. An old backup that `restore --as` reads can still expire under `--keep`, which fails that restore.
