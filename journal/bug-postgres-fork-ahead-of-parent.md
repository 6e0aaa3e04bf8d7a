# A fork showed a commit that a later read of its parent missed

Found by a model tester, from a caveat of the manual.

## How it showed

With a committing backend paused, a fork had the counter 151, and a later read of its parent 150.

## Cause

A fork has a transaction once the log has its WAL. PostgreSQL shows it only after its backend has returned from the flush.

## Open: the attempted fix was undone

A backend called the node before its commit record and again once the transaction was visible. The proxy held each request until every
transaction that the catalog's head could contain was visible. That included commits that had only begun, and
[hung whole branches](bug-reads-wait-for-undurable-commits.md).

## Other options

- Waiting only for durable commit records would not hang. The server has no hook between a record's insertion and its flush, so the node
  would have to decode the WAL of each major version. This was not tried.
- The server's own state, `DELAY_CHKPT_START`, also covers the wait for the log. A write quota or a full log disk would block reads.
- Making the fork wait. It would depend on the parent's owner, and a later fork at an earlier LSN shows the same.
- Waiting inside the server. It has no hook before it takes a snapshot.

## What any fix needs

A fork contains a commit from the instant at which the log applies its WAL, and the owner learns of that instant only later. So while such
WAL is in flight, the owner cannot start a statement without first asking the log, and if the log has applied it, without waiting for the
committing backend. Every fix therefore adds a round trip before reads beside writers, and lets one paused backend hold all requests of its branch.
Nodes without cgroups pause backends routinely. Holding requests for less than that leaves the bug, and holding them for more is the
undone fix. The exact set needs the commit records decoded from WAL. Such a fix is possible, and has not been built.

## Test

`tests/known_issues/postgres_fork_ahead_of_parent.py` shows the bug. The fault test's readers wait for the writers' table lock to avoid it.

## Cost of the attempt

pgbench at scale 16 measured it together with the calls for [tokens](bug-paused-owner-commits-after-revocation.md) and for the
[quota](bug-postgres-hangs-at-storage-quota.md): version 15, a development build, 32 cores, alternating runs of 8 s.

| Clients | Transactions per second before | After |
|---|---|---|
| 1 | 173, 172, 186 | 151, 148, 173 |
| 16 | 1,176, 1,048, 1,225 | 817, 823, 894 |
