# Where a session differed from a SQLite connection

Running stock clients against a branch and against a local file showed three differences that lost data.

## `changes()` in a trigger

Connections are pooled, and SQLite has no setter for `changes()` or `total_changes()`. Both were redefined, and inferred
from the total whether a statement had set the count. A trigger step that changes no row sets the count and not the total,
so the usual upsert trigger dropped rows.

| Option | Verdict |
|---|---|
| Keep the replacement, and infer better | Reasoned only. SQLite also restores the count when a trigger ends, so no reading of the two values tells "restored" from "set" |
| Run a statement that changes as many rows as the session's count | Reasoned only. It takes time in proportion to the count, and needs a table |
| Keep a connection for each session | Reasoned only. A baton could no longer move between nodes |
| Write the two fields of the connection object | Chosen. SQL calls SQLite's own functions |

The offset is not compiled in. At startup a probe connection gets known counts, the one pair of words that holds them is
located, and a write to it is read back through the public functions. A node whose SQLite fails this does not start.

`instr`, `replace`, `trim`, `unhex` and `randomblob` stay replaced, because one call of SQLite's version can run for hours
or hold a process-wide mutex. They were read against SQLite 3.55's source again, and no difference was found.

## Rows of a write on a cursor

SQLite returns the rows of `RETURNING` before it commits. The cursor forwarded them, and rolled back when the reader left.
Python's `libsql` reads one row and drops the cursor, so it saw a result for a write that never happened.

Finishing the statement after the reader has left would still show rows before a commit that is refused. Buffering in memory
would put the 32 MiB response limit on cursors. The rows now wait in a temporary file, beyond the first 64 KiB, until the
statement has succeeded. An abandoned read is reset and no longer interrupted: the interrupt stayed pending while an R-Tree
had a blob open, and failed the `COMMIT`.

## A pragma on a stream that closes

The clients close the stream after each autocommit statement. `PRAGMA foreign_keys = OFF` succeeded and was forgotten, and
the documented table rebuild then cascaded.

| Option (only the last was built) | Verdict |
|---|---|
| Keep settings by token, TCP connection or WebSocket | None of them is the client's connection, so settings would leak between users or vanish on a reconnect |
| Return a baton although the stream was closed | The Rust client discards it |
| Refuse a `DROP TABLE` that cascades | It differs from SQLite, and misses `DELETE`, `query_only` and the other settings |
| Fail the statement that the close makes useless | Chosen. It also covers a lone `BEGIN` or `SAVEPOINT` |

Over WebSocket the close is a separate message, which may not have arrived when the pragma ends. A fixed delay would be a
guess. The node sends a ping instead, whose pong follows everything that the client had already sent. Only the first request
of a stream can pay this round trip, and only if it leaves such state.

A setting that one statement has used is still dropped by the close without an error. That is what a script expects.

## A refusal that the client discards

Python's `Connection.executescript()` discards every error, so a lone pragma sent that way was still lost unnoticed, and the rebuild
deleted the child rows. No response can reach that caller. Only the later statement can fail.

| Option (only the last was built) | Verdict |
|---|---|
| Turn foreign keys off by default | Programs that rely on the released default would silently keep orphans |
| Remember the refused pragma for the token or the branch | The next statement can reach another node, and a token is shared by unrelated connections |
| Refuse at `COMMIT` if the child table still exists | It spares a teardown in one transaction, but needs the same check in autocommit, and more state |
| Refuse a `DROP TABLE` that would change another table's rows, unless the session has set `foreign_keys` | Chosen. It was rejected above as the only fix, and completes the first one |

It also catches the pragma inside a transaction, which SQLite ignores. The price is that a teardown must drop a child with rows before
its parent, as it already must without `ON DELETE`, or set the pragma. The check is one query of the schema for each `DROP TABLE`, and
no other statement runs it. A `DELETE` after a discarded refusal still cascades, because nothing distinguishes it from an intended one.
