# A PostgreSQL sort filled the query node's disk

Found by a model tester.

## How it showed

A large sort left no free space, and another tenant's commits failed on the same disk.

## Cause

Only SQLite's spill files checked the free space.

## Fix

Those of the page file system use the same check. Each leaves the reserve free, and as much again as it holds.

## Test

`unlogged::leave_the_disk_reserve_free` in `tests/system/postgres`.

## Cost and limits

An instance's temporary files can take only half of the free space. The share is per instance, not per tenant.
