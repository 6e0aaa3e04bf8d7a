# Pinned forks

## Problem

Each PostgreSQL statement [confirms the ownership](postgres-stale-reads.md) with two log nodes, and each SQLite transaction looks up the head. A model tester's suites sent
50,000 statements and took 2 to 3.5 times as long as on a local server. A lease would remove the request, but is wrong on a machine whose clock stops.

## Decision

A pinned throwaway gives up availability instead: nobody replaces its owner without that owner's consent. The owner then needs no proof that its data is the newest.
It still asks the log once a second while it is used, and answers only for 3.5 s after such a lookup. That clock bounds how long a deletion or revocation goes unnoticed, and nothing else.

The flag is a variant of `TtlOrigin`, so no stored struct gained a field, and a restore from a backup gives an ordinary branch.

## PostgreSQL

The catalog refuses `AcquireOwnership` from another address, and the relay accepts an older confirmation. A login through another node forwards whatever the owner's lease says,
because a restarted owner has no lease until a login reaches it. A tenant's undelete used to end every ownership, which would have let another node take a paused owner's branch, so a pinned branch keeps it.

## SQLite

SQLite branches had no owner. The options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Forward every protocol to the owner | WebSockets, the extension and imports would each need a tunnel, and a node learns that a branch is pinned only inside a statement |
| Other nodes run the SQL, and send locks and commits through the owner | A second lock service with leases of its own |
| A change of owner moves the head, as on PostgreSQL | Every deferred transaction that reads and then writes on another node would fail with `SQLITE_BUSY` |
| **Other nodes read with a lookup, and write after a handover. HTTP is forwarded** | |

The owner's commits carry its epoch in the field that fences undeletes, so the catalog refuses all others and the log's format is unchanged.

| Trap | Rule |
|---|---|
| A fork or another node shows a commit whose response the owner has not received | While a commit is pending, the owner's reads ask the log |
| A commit with an unknown outcome applies later | Any failed commit ends the ownership, and the next epoch fences it |
| The consent overtakes the response to the owner's own acquisition | The local state is registered before the request is sent |
| A request names the branch, so a paused owner could answer for a successor of the same name | The name is reserved until the owner releases it. Allowing only generated names would have been simpler, but CI wants names such as `pr-12` |

The reservation ends after a day, so that a node that never returns leaves nothing behind.

## Checks

`crates/testing/simulator/tests/faults/pinned_branches.rs` runs the real client on three nodes. Its model is the newest version that any finished operation has seen.
Most of its faults are shorter than 3.5 s, so the owner's clock hides none of them.

A model tester that did not write the code ran eight clients through three query nodes under 12 pauses and kills. None of 19,115 reads was stale, and none of 1,154 increments was lost or repeated.
An expiry took effect after 0.2 s and a revocation after 2.0 s. It did not run cut links, the extension or imports. It noted that removing a dead owner frees neither its branches nor their names,
which the guide now says: a removal proves no more than a timeout that the process has stopped.
