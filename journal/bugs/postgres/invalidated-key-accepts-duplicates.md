# On a branch of 0.1.0, an invalidated unique index accepted new duplicates

Found by a model tester of suspected bugs.

## How it showed

An upgrade together with glibc made two rows duplicates. An `INSERT` then repeated a third row's key.

## Cause

The verification of a branch without recorded versions only cleared `indisvalid`. Inserts still searched the stale entries.

## Fix

It adds the constraint `reindex_required_INDEX`, with the same SQL as the rebuild after a recorded change.

## Test

`collations::verify_indexes_without_recorded_versions` in `tests/system/postgres/`.
