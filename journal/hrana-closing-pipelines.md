# What `close` may discard

Four rounds of fixes to single cases each caused the next bug. This rule comes from the clients' sources instead: the `libsql` crate 0.9.19,
`libsql-python` at 3c4d65c, and the `@libsql/client` in `tests/clients`. The tests run Python's `libsql` 0.1.11, which contains the crate 0.9.22.

## What the clients do

`@libsql/client` opens a stream for each call or transaction, ignores the result of `close`, and remembers nothing. It needs no rule.

The Rust client keeps a baton and a flag, the last result of `get_autocommit`. It counts the `BEGIN`, `COMMIT` and `ROLLBACK` statements of a call, but no
`SAVEPOINT`. If it then expects no transaction, it sends a *closing pipeline*: the batch, `get_autocommit` and `close`. Otherwise it omits `close`.

| Reply to a closing pipeline | Baton | Flag |
|---|---|---|
| Every result succeeds, even if a step failed | Dropped | Updated |
| A result is an error | The reply's | Unchanged |

No reply keeps the stream and changes the flag. A cursor, which runs every statement that has columns, never changes the flag.

Python wraps that client. With the flag set, `commit()` and `rollback()` send nothing, and a write is preceded by `BEGIN`.
`Connection.executescript()` sends the same request as `Cursor.executescript()`, and discards its error. A `with` block does not roll back after a failed commit.

## The rule

`close` always rolls back. If that discards a transaction that the client has not ended, the client stays in the transaction, which is aborted. So no
write of a failed call is committed later, and the next `commit()` sends a request, which fails.

| The closing pipeline | Flag before | Reply | Afterwards |
|---|---|---|---|
| Fails before its `COMMIT` or `ROLLBACK` | Clear | `close` fails | The stream is aborted |
| Fails at its `COMMIT` (Python) | Clear | `close` fails | Likewise, but queries run, `COMMIT` fails every time, and `BEGIN` also ends the abort |
| Fails at its `COMMIT` (Rust) | Clear | Autocommit | Rust reports the error, and omits no later `COMMIT` |
| Succeeds and leaves a transaction open | Either | Its last statement fails | As for any other failure |
| Fails in its own transaction, after a change (Python) | Set | Not autocommit | The stream is gone. A batch without `BEGIN` and without `close`, or a lone `COMMIT` or `ROLLBACK`, shows the flag, and runs on an aborted stream |
| The same before any change, or from Rust | Set | Autocommit | Nothing is lost, or the program saw the error |

The header `x-libsql-client-version` identifies the clients, because any other may send such a batch in autocommit. If a proxy removes it,
only the first row applies.

## Options that lost

| Option | Why |
|---|---|
| Keep the transaction open, as SQLite does | It committed [a dry run](bug-skipped-rollback-makes-commit-silent.md), and [a failed `with` block](bug-failed-commit-is-committed-later.md) |
| Begin a new transaction at the first write after a failed commit | A retry and a continuation send the same write, and the continuation's `commit()` would return without its earlier rows |
| Carry state in `base_url`, which the client keeps across streams | It must be absolute. Behind a proxy the node knows neither scheme nor host, and a wrong guess sends the token in plaintext |

## What remains

- A `COMMIT` on a stream that was aborted for another reason fails and ends the abort, as the manual promises. A further `commit()` sends nothing.
  `tests/known_issues/commit_after_aborted_commit_returns.py` shows that.
- In the fifth row a write can still run in autocommit: through a cursor, as with `RETURNING`, or in a script that ends in `COMMIT`. Those requests equal
  the ones of a connection in autocommit. The other reply, autocommit, would make `commit()` return. At 35b8736 every write ran that way.
  `tests/known_issues/returning_write_autocommits.py` shows that.

## Two departures from the manual of 35b8736

**A `COMMIT` after its node's failure gets `outcome_unknown`.** This protects data. The request is identical to the repetition of one that committed, no
node knows which it is, and `TRANSACTION_ABORTED` made [a documented retry debit twice](bug-commit-retry-reports-abort.md). The statement still fails, ends
the abort, and lets nothing run in autocommit.

**A used baton could send a `ROLLBACK` after its transaction had ended.** This protects no data, and is undone for every client that can open a new stream:
it gets `BATON_REUSED`. It stays for the Rust and Python clients, which cannot drop a baton and [would be unusable](bug-lost-commit-response-leaves-python-stuck.md).
35b8736 accepted that request too. It never reaches an open transaction, and changes nothing.
