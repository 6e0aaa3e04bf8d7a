# Hrana batons: where an HTTP stream lives

## Problem

A Hrana stream is one SQL connection that spans HTTP requests. libSQL's server keeps each stream in memory and drops it
after a few idle seconds, and its issue tracker shows pooled connections failing with `STREAM_EXPIRED`. Pagefork adds two
demands: any query node must accept any baton, and losing a query node may lose only open transactions.

The clients' source narrowed the design:

- The Rust client, which the Python package wraps, keeps its baton after an HTTP error. A stream that answers 400 once
  fails for ever, even for `ROLLBACK`.
- It runs every query as a cursor and does not close the stream afterwards. Streams are abandoned all the time.
- `@libsql/client` speaks Hrana 2, which has no `is_autocommit`. It cannot notice that its transaction has ended, and
  sends the next statement regardless.

## Options

| Option | Verdict |
|---|---|
| Every stream in one node's memory, with `base_url` for affinity | Reasoned only. Nodes behind a load balancer have no public URL, and idle streams need a timeout |
| Stream state in the log | Reasoned only. One replicated write per request, and it still cannot hold a transaction |
| State in the baton where it fits, otherwise pinned to a node, with forwarding | Chosen |

Outside a transaction the baton holds the pragmas, the change counters and up to 64 KiB of stored SQL. It is encrypted
and not only signed, because a pinned baton contains a node's internal address. The address is there instead of a node
ID so that forwarding works before the cluster map has reached every node.

## Measurements

CPU time of both query nodes per point read, from `/proc`, in three alternating runs of 48,000 requests from a Node.js
client with 32 connections. Release build, on a shared 32-core machine with a load average near 100. The client kept the
nodes far from saturation, so about half of the time is the kernel's, largely thread wake-ups. Only the differences
mean anything.

| Request | µs per request | Baton characters |
|---|---|---|
| `[execute, close]` | 106, 78, 102 | none |
| `[execute]` with the state in the baton | 106, 95, 93 | 48 |
| In a transaction, on its node | 61, 58, 52 | 86 |
| In a transaction, forwarded | 114, 130, 146 | 87 |

The cost of a portable baton is within the noise. Forwarding doubles the cost of a statement in a transaction, which is
cheap to begin with because it needs no head lookup. In a profile of `[execute, close]`, this crate's symbols had 3.7% of
the node's samples and `serde_json` 1.7%, against 8.4% for the HTTP libraries and 47% for the kernel.

## A lost transaction

The first plan was status 400 for a baton whose stream is gone. That leaves a Python connection unusable. Instead, a
pinned baton also carries the state from before `BEGIN`, and any node continues from it as *aborted*, as PostgreSQL does:
the stream still reports an open transaction and refuses statements until `ROLLBACK`. The same state follows an error
that makes SQLite roll back by itself, where Hrana 2 clients would otherwise go on in autocommit.

A node cannot tell a timed-out transaction from one that an earlier request committed with the same baton. Tombstones
would tell, at one entry per transaction (reasoned only), but not after a restart. The message names both cases instead.

Checked with `@libsql/client` over HTTP and WebSocket: a transaction that is idle for 60 s commits, and after 95 s both
the next statement and `COMMIT` fail and no row is written. Python fails the same way after 95 s and then recovers with
`rollback()`.

## Cursors send the baton first

A cursor's baton precedes its entries, when the stream's final state is unknown. Pinning every cursor would have pinned
every Python connection after every query. So the node runs ahead by up to 64 KiB before it writes the baton. Most
batches finish by then. If one does not, the baton is still portable when the running step is the last one and is a read.

In a transaction, Python can send a statement while an earlier cursor is half read. Making that request wait would
deadlock, and cancelling the cursor would break `for row in cursor: connection.execute(...)`. The cursor instead stops
waiting for its reader and buffers the rest, up to the response limit.

## Wrong guesses

- **That `%2F` keeps a branch name in one path segment.** `@libsql/client` 0.18.0 decodes it: `/db/t/feature%2FABC/` is
  sent as `/db/t/feature/ABC/v2/pipeline`, and without the trailing slash as `/db/t/feature/v2/pipeline`, which is another
  branch. Double encoding survives but collides with names that contain `%2F`. A branch's URL now writes `/` as `~`,
  which Git forbids in names. A URL written with `%2F` works, but without its trailing slash it still cannot be told from
  a request for the shorter name: the bytes are the same. Both names first stayed valid, with a warning in the manual,
  and a write for `main/b` then landed on `main`. The catalog now applies Git's rule that no name is a directory of
  another, and counts restorable branches. Remembering purged names too would grow without bound under generated names.
  Refusing the request instead would refuse the documented URL of `main`. A tenant that already has both names keeps
  them, and the records of an older WAL replay without the rule. A recording server showed that the requests for `/db/t/a/b`,
  `/db/t/a%2Fb` and `/db/t/a/` are equal in path, headers and body, and that no probe precedes them. So for a never-created
  name, the only refusal is that of every documented URL. For an old pair it is that of the correct clients of `a`, often
  `main`, from the moment of the upgrade. Neither was built.
- **That the stream limit could be checked when a stream is pinned.** By then `BEGIN` has already succeeded. A stream
  now takes its permit before its first statement, so pinning cannot fail.
- **That U+FFFD would do for text that is not UTF-8.** It loses bytes silently. Unpaired surrogate escapes would keep
  them, but `serde_json`, and so the Rust client, rejects those. Such text is returned as a blob.
