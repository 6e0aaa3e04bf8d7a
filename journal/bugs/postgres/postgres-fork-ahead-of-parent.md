# A fork showed a commit that a later read of its parent missed

Found by a model tester, from a caveat of the manual.

## How it showed

With a committing backend paused, a fork had the counter 151, and a later read of its parent 150.

## Cause

A fork has a transaction once the log has its WAL. PostgreSQL shows it only after its backend has returned from the flush.

## Fix

After the record of a fork or a reset, the node asks the source's owner to wait until each backend has completed the commit that the new timeline can contain.
The backends already announce their commits in shared memory, so a commit costs no more than before. Only the fork's response waits, for at most 10 s, and then is `outcome_unknown`.

It costs each fork of a PostgreSQL branch one more lookup in the catalog, and one request if another node owns the parent. A fork waits 1.2 s for an owner that does not answer. None of this was timed.

A client could still open the fork before its creation had returned. So a timeline's first start now waits for its parent in the same way, which costs it two lookups and at most one request.

An owner that the fork's node cannot reach remains, because forks must work while a query node has failed. So does an early login to a branch whose source is not its parent, such as a detached one.
Making the parent's reads wait instead failed as follows.

## The first fix was undone

A backend called the node before its commit record and again once the transaction was visible. The proxy held each request until every
transaction that the catalog's head could contain was visible. That included commits that had only begun, and
[hung whole branches](reads-wait-for-undurable-commits.md).

## Other options

- Waiting only for durable commit records would not hang on locks. The server has no hook between a record's insertion and its flush, so the node
  would have to decode the WAL of each major version. This was not tried.
- The server's own state, `DELAY_CHKPT_START`, also covers the wait for the log. A write quota or a full log disk would block reads.
- Waiting inside the server. It has no hook before it takes a snapshot.

## Why exact knowledge would not help

A commit record can be durable while its backend cannot return. Another process may have written the record, and the flush for which the
backend waits also covers all WAL written since, because `fdatasync` has no range. If a full disk or a write quota holds that later WAL, a
fork has the commit, and the parent's server cannot show it until the log accepts writes again. A read of the parent must then miss the commit or
wait for writers, and that wait is the failure of the undone fix.
This argument is from reading.

## Stock PostgreSQL

A standby has the same order. With 18.6, a commit waited for an absent synchronous standby. An asynchronous standby then returned 151, and a later read
of the primary 150. The remaining cases are therefore an [inherent limit](../../../docs/reference/inherent-limits.md#the-same-on-the-stock-software).

## Test

`commit_visibility::acknowledge_a_fork_once_its_parent_shows_its_commits` in `tests/system/postgres`. `tests/known_issues/postgres_fork_ahead_of_parent.py` shows a fork through a node that cannot reach the owner.
The fault test's readers wait for the writers' table lock to avoid it.

## Cost of the first fix

pgbench at scale 16 measured it together with the calls for [tokens](../access/paused-owner-commits-after-revocation.md) and for the
[quota](postgres-hangs-at-storage-quota.md): version 15, a development build, 32 cores, alternating runs of 8 s.

| Clients | Transactions per second before | After |
|---|---|---|
| 1 | 173, 172, 186 | 151, 148, 173 |
| 16 | 1,176, 1,048, 1,225 | 817, 823, 894 |
