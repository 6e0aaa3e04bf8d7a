# A fork showed a commit that a later read of its parent missed

Found by a model tester, from a caveat of the manual.

## How it showed

With a committing backend paused, a fork had the counter 151, and a later read of its parent 150.

## Cause

A fork has a transaction once the log has its WAL. PostgreSQL shows it only after its backend has returned from the flush.

## Open: the attempted fix was undone

A backend called the node before its commit record and again once the transaction was visible. The proxy held each request until every
transaction that the catalog's head could contain was visible. That included commits that had only begun, and
[hung whole branches](reads-wait-for-undurable-commits.md).

## Other options

- Waiting only for durable commit records would not hang on locks. The server has no hook between a record's insertion and its flush, so the node
  would have to decode the WAL of each major version. This was not tried.
- The server's own state, `DELAY_CHKPT_START`, also covers the wait for the log. A write quota or a full log disk would block reads.
- Making the fork wait. It would depend on the parent's owner, and a later fork at an earlier LSN shows the same.
- Waiting inside the server. It has no hook before it takes a snapshot.

## Why exact knowledge would not help

A commit record can be durable while its backend cannot return. Another process may have written the record, and the flush for which the
backend waits also covers all WAL written since, because `fdatasync` has no range. If a full disk or a write quota holds that later WAL, a
fork has the commit, and the parent's server cannot show it until the log accepts writes again. A read of the parent must then miss the commit or
wait for writers, and that wait is the failure of the undone fix. Delaying the fork does not help a fork at that LSN through another node.
This argument is from reading; no further fix was built.

## Stock PostgreSQL

A standby has the same order. With 18.6, a commit waited for an absent synchronous standby. An asynchronous standby then returned 151, and a later read
of the primary 150. The case is therefore an [inherent limit](../../../docs/reference/inherent-limits.md#the-same-on-the-stock-software).

## Test

`tests/known_issues/postgres_fork_ahead_of_parent.py` shows the bug. The fault test's readers wait for the writers' table lock to avoid it.

## Cost of the attempt

pgbench at scale 16 measured it together with the calls for [tokens](../access/paused-owner-commits-after-revocation.md) and for the
[quota](postgres-hangs-at-storage-quota.md): version 15, a development build, 32 cores, alternating runs of 8 s.

| Clients | Transactions per second before | After |
|---|---|---|
| 1 | 173, 172, 186 | 151, 148, 173 |
| 16 | 1,176, 1,048, 1,225 | 817, 823, 894 |
