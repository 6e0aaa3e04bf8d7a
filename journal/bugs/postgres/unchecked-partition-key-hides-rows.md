# After a change of glibc, queries missed rows of a partition that could not be checked

Found by a model tester of suspected bugs.

## How it showed

A partition key's function needed its session's `search_path`. After the change, a filter on the key found one row, and a full scan two.

## Cause

The node logged the failed check and continued, but the planner still pruned by the unverified bound.

## Fix

The node sets `enable_partition_pruning = off` for that database. Refusing the login would lock out tenants whose rows are all valid.

## Test

`collations::find_rows_of_an_unverified_partition` in `tests/system/postgres/`.

## Cost

That database's queries read every partition until the tenant resets the setting.
