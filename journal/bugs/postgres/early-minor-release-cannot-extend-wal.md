# On PostgreSQL 15.10, a branch crashed after 10 MiB of WAL and never started again

Found by a model tester of PostgreSQL's recovery.

## How it showed

The first commit in the second WAL segment got `PANIC: could not open file`, and so did every later start.

## Cause

Before 15.11, the server names a new segment with `link()`, which the page file system lacks. The node checked only the major version.

## Fix

Before it creates a tenant or starts an instance, the node refuses a release below 15.16, 16.12, 17.8 or 18.2, and a build without LZ4 or `syncfs`.
Supporting the link would not suffice. Every fork is a recovery, and those are the first releases with PostgreSQL's commit ef8465588c9, without which
the replay of two truncations can fail.

## Test

`sandbox::refuse_unsuitable_installations` in `tests/system/postgres/`.

## Cost

An operator with an older minor release must upgrade it before Pagefork.
