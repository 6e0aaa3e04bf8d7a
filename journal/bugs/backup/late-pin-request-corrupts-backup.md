# A delayed pin request corrupted a backup

Found by a model tester of backups.

## Symptom

A paused query node delivered a backup's pin request after its retry had succeeded. `create`, `verify` and `restore` succeeded, but a branch
that was purged during the copy was restored with its parent's rows.

## Cause

The second `Create` moved the pin to the current position, so storage collected versions that the backup had yet to list. The backup took a
successful release as proof that its position had been held.

## Fix

`Create` only renews an existing pin. A delayed one can still create a pin that has lapsed, so the backup describes its pin again after the
copy, and fails unless the LSN is unchanged. That read is retried, and a failed release no longer fails the backup.

## Rejected options

Returning the LSN from the release would keep a proof that cannot be retried. Remembering released pins needs another expiry.

## Tests

`delayed_requests::keep_the_position_of_a_pin_that_is_created_again` in the catalog's tests, and
`overlaps::refuse_a_pin_that_lapsed_and_was_created_again` in the backup tests.

## Cost

One more description of each changed tenant.
