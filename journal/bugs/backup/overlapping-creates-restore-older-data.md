# Of two overlapping backups, the older data counted as newest

Found by a model tester of backups.

## Symptom

A slow `create --full` finished after a later incremental one. `restore` returned the older rows, and `delete --keep 1` removed the only backup of the later ones.

## Cause

A backup was numbered when it finished.

## Fix

A backup takes its number before it lists the tenants. If another backup appears meanwhile, it takes a new number and copies what has changed
since, in up to three passes. Backups that still overlap are ordered by number, and then by the start of their last pass. Each backup thus has
every commit of those that were complete before that pass. `delete --keep` also compares each tenant's LSNs, which protects backups that an
earlier release ordered wrongly.

## Rejected options

- Mutual exclusion makes a killed command block backups until its lock expires, and a long full backup block the hourly ones.
- Failing the overtaken backup means that a weekly full one never completes.

## Tests

`overlaps::keep_later_commits_of_overlapping_backups` in the backup tests.

## Cost

An overtaken backup runs up to two incremental passes.
