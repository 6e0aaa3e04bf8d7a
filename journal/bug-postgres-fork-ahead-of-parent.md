# A fork showed a commit that a later read of its parent missed

Found by a model tester, from a caveat of the manual.

## How it showed

With a committing backend paused, a fork had the counter 151, and a later read of its parent 150.

## Cause

A fork has a transaction once the log has its WAL. PostgreSQL shows it only after its backend has returned from the flush.

## Fix

A backend calls the node before its commit record and again once the transaction is visible. The node notes the first commit of WAL that can
contain the record. If such a commit has begun when a request arrives, the proxy first confirms its ownership, which now returns the
catalog's head, and then holds the request until every transaction that this head can contain is visible. `pagefork_lsn()` waits likewise.

## Options that lost

- Making the fork wait. It would depend on the parent's owner, and a later fork at an earlier LSN shows the same.
- Waiting for every commit that has begun. A write quota or a full log disk would then block reads.
- Waiting inside the server. It has no hook before it takes a snapshot.

## Test

`sessions::hold_reads_until_durable_commits_are_visible` in `crates/cli/tests/postgres`. The fault test's repeated reads and deferred
transactions no longer take a table lock. A read that reports its position still does, because its `pagefork_lsn()` must match its rows exactly.

## Cost and limits

Beside writers, a request can wait for one round trip to the log before it runs, where that overlapped its execution. A backend that stalls
between its flush and its visibility delays the branch's other sessions, which end after 120 s.

pgbench at scale 16 measured this fix together with the calls for [tokens](bug-paused-owner-commits-after-revocation.md) and for the
[quota](bug-postgres-hangs-at-storage-quota.md): version 15, a development build, 32 cores, alternating runs of 8 s.

| Clients | Transactions per second before | After |
|---|---|---|
| 1 | 173, 172, 186 | 151, 148, 173 |
| 16 | 1,176, 1,048, 1,225 | 817, 823, 894 |
