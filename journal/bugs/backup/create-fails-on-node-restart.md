# A query node's restart failed a whole backup

Found by a model tester of backups.

## Symptom

A backup of 300 small tenants failed at once in 8 of 24 restarts of its query node.

## Cause

A pin's release was the proof that its position had been held, so one with an unknown outcome could be neither repeated nor ignored.

## Fix

A [repeatable read](late-pin-request-corrupts-backup.md) is now that proof, and a failed release is ignored. Only a backup's very first
request fails at once on a connection error.

## Rejected options

A repeated release cannot tell its own first attempt from a lapse.

## Tests

`overlaps::complete_a_backup_whose_release_was_applied_twice` in the backup tests.

## Cost

None.
