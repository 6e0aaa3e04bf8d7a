# A PostgreSQL tenant at its storage quota could neither read nor drop

Found by model testers of tenant isolation and of PostgreSQL tenants.

## How it showed

Repeated updates of one table passed the quota. Then every commit hung, and after a restart every connection did.

## Cause

Only the growth of a relation was refused, so updates used up the reserve for deletions. The log then refused every commit, but
PostgreSQL must commit even to start.

## Fix

The refusal moved from the commit to the statement. Under version 3 of its rules, the catalog accepts every commit of an instance, and
reports one of three states. A backend asks its node for the state before a statement writes.

| State | Accepted |
|---|---|
| Within the quota | Everything |
| At the quota | Reads, `DELETE` with its triggers, row locks, sequences, `ALTER TABLE`, maintenance, `DROP` and `TRUNCATE` |
| Reserve used up | Reads, `DROP` and `TRUNCATE` |

A statement that is already running still fails when it extends a relation. One that writes only WAL is cancelled 64 MiB after the
reserve is used up.

## Options that lost

- A second reserve for recovery. Any bound on commits ends in the same hang.
- Refusing a transaction at its commit. Its WAL is stored by then.
- Selecting by the command's name. That misses a write in `WITH`, so the check uses the privileges that the statement requires.

## Test

`storage_quota::accept_only_statements_that_free_space` and `storage_quota::read_and_drop_without_a_reserve` in `tests/system/postgres`.

## Cost and limits

One FUSE request for each writing statement. Updates and definitions, including those of temporary tables, now fail at the quota.
Only the write quota bounds what is never refused: background writes, transactions that only take an ID, `DROP` and `TRUNCATE`.
A loop of them therefore passes the reserve, which `tests/known_issues/repeated_truncate_exceeds_reserve.py` shows. Any fixed bound on them
would again leave a tenant unable to free space. Refusing only a `TRUNCATE` of empty tables bounds nothing: `BEGIN; DROP TABLE t; ROLLBACK` writes
WAL each time, and cannot be told from a real deletion before that WAL exists.
