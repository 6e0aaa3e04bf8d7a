# Branch ownership

## Problem

A PostgreSQL server answers from its own buffers, so only one may run on a branch. A paused owner that
returns must neither commit nor answer, no clock may be trusted for that, and thousands of idle owners must
cost the log nothing. The alternatives here were reasoned about, not built.

## Options

| Option | Why not |
|---|---|
| A lease in the catalog | Each renewal is a record, and a takeover waits for the lease although the owner is known to be dead |
| An epoch in every commit | It adds a field and a check to SQLite's commits too. The head already fences writers |
| The advisory branch lock | It lives in the leader's memory, so a leader change would forget every owner |

Taking ownership is instead a commit without pages that names the previous epoch. It moves the head, so every
commit that the old owner has built or will build is rejected. It is safe at any time, and a
[node lease](node-leases.md) decides when. Of two nodes that try at once, one fails and forwards to the other.

## Reads

An answer is current if the node owned the branch at any moment after the request arrived. The proof can
therefore run while PostgreSQL executes the request, and a commit that began after the arrival is a proof
already. Otherwise it is a linearizable read of the catalog, which the sessions of a branch share.

A separate poll, one request per partition every 250 ms, only stops the servers of deleted branches promptly.

## Snapshot leases

A snapshot that lives for 2 s takes a lease, and renews it with a record every 5 s. An owner holds its head for
as long as it runs, which would have been a steady stream of records from idle branches. A head is always
retained, so PostgreSQL snapshots take no lease.

## An uncertain commit

After `OutcomeUnknown`, the owner sends the commit again on the same base. If the first attempt was applied, the
second fails with `HeadMoved` and the server is restarted. Telling that case from a takeover would save one
recovery after a long outage of the log, and was not worth another request type.
