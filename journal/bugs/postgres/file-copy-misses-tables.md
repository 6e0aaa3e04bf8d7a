# `CREATE DATABASE ... STRATEGY file_copy` missed tables

Found by a model tester of PostgreSQL tenants.

## How it showed

After a cancelled `pg_database_size()`, a copy that ran beside another one lacked the files of 15 to 62 of 100 new tables.

## Cause

The mount answered `opendir` with `ENOSYS`, which turns the kernel's listing cache on. A cancelled scan leaves a partial listing
there. A later scan completes it although the directory has changed, and a concurrent scan then continues in it. This is inferred
from the behavior that the test reproduces.

## Fix

`opendir` succeeds without `FOPEN_CACHE_DIR`, so every scan reads the directory itself.

## Options that lost

Invalidating the cache at each change, which costs a notification for each created or removed file.

## Test

`directories::list_all_files_beside_other_scans` in `tests/system/postgres` makes the three scans in a fixed order.

## Cost and limits

Each scan of a directory makes at least three FUSE requests.
