# Autovacuum and parallel workers lacked the hooks

Found by a model tester of the fixes for PostgreSQL tenants.

## How it showed

- An index expression called a function that updated `pg_group`. Autovacuum's `ANALYZE` evaluated it, and renamed a built-in role.
- A read token's parallel worker took an advisory lock.
- A reader's `DISCARD ALL` waited for another reader's transaction that had run `DISCARD TEMP`.

## Cause

`session_hooks.c` was in `session_preload_libraries`, which autovacuum workers do not load. Their definitions were not reported as
schema changes either. The library read `pagefork.read_only` once, when it was loaded, which did not work in a parallel worker. All
readers had the same temporary schema ID, which `DISCARD` locks.

## Fix

The postmaster preloads the library, so each of its processes has the hooks. `pagefork.read_only` is now a defined setting that only
the startup packet can set. Its assign hook selects the reader's hooks, also when a parallel worker restores its leader's settings.
A reader's schema ID is derived from its process number.

## Test

In `tests/system/postgres`: `autovacuum::apply_hooks_to_index_expressions`, `access::restrict_parallel_workers_of_readers` and
`access::discard_in_concurrent_readers`.

## Cost and limits

`SET pagefork.read_only`, which had no effect, now fails.
