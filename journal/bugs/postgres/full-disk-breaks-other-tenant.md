# One tenant's temporary tables failed another tenant's writes

Found by a model tester of the fixes for both engines.

## How it showed

Temporary tables filled a query node's disk and memory budget. Another tenant's write failed on `pg_subtrans`, and its unlogged table
was empty after SIGTERM. In the branch that filled the disk, logins failed with "could not write init file".

## Cause

[Surviving a full disk](full-query-disk-kills-instance.md) refused writes to every local file at 128 excess pages.

## Fix

That limit applies only to temporary relations and `pgsql_tmp`. Other local files can be written up to 64 MiB of excess pages.

## Options that lost

No limit for those files. `pg_notify` alone can grow to 8 GiB.

## Test

`reserve_memory_for_server_files_when_pages_cannot_spill` in `crates/query/pagefs/tests`.

## Cost and limits

With a full disk, each instance can exceed the node's memory budget by 64 MiB. Beyond that, these writes still fail.
