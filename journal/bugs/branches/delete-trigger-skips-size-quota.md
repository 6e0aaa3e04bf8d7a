# A `DELETE` with a trigger skipped the limit on a database's size

Found by a model tester of isolation.

## Symptom

With `max_storage_bytes` of 10 MiB, an `AFTER DELETE` trigger inserted 400 MB of zeros.

## Cause

A commit that may use the storage reserve skipped the check of the uncompressed size, and the reserve counts compressed bytes.

## Fix

Such a commit can grow a database only to the quota plus the reserve. A commit that does not grow it is not checked.

## Rejected options

The quota alone would refuse deletions that add pages, as those from a full-text index do.

## Tests

`limit_the_database_size_of_a_commit_that_may_use_the_reserve` in the catalog's tests.

## Cost

A database that already exceeds that sum, after its quota was lowered, accepts only deletions that add no page.
