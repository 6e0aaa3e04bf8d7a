# What `close` may discard

**Replaced** by [session URLs](hrana-session-urls.md). The scripts that this entry names are now cases of a comparison test.

Four rounds of fixes to single cases each caused the next bug. A fifth, e71b415, was partly undone. This rule comes from the clients' sources: the `libsql` crate 0.9.19,
`libsql-python` at 3c4d65c, and the `@libsql/client` in `tests/clients`. The tests run Python's `libsql` 0.1.11, which contains the crate 0.9.22.

## What the clients do

`@libsql/client` opens a stream for each call or transaction, ignores the result of `close`, and remembers nothing. It needs no rule for `close`.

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

A failed `COMMIT`, and a failed script's own transaction, end in autocommit. A transaction that preceded a failed script outlasts it.

| The closing pipeline | Flag before | Reply | Afterwards |
|---|---|---|---|
| Fails before its `COMMIT` | Clear | `close` fails | The transaction stays open, as in SQLite |
| Fails before its `ROLLBACK`, and has no `COMMIT` or `RELEASE` | Clear | `close` fails | The stream is aborted |
| Fails at its `COMMIT` | Either | Autocommit | Rolled back, unless the error is `outcome_unknown` |
| Fails in its own transaction | Set | Autocommit | Rolled back |
| Succeeds and leaves a transaction open | Either | Its last statement fails | Rolled back. After a change, with the flag clear, the stream is aborted |
| The same in a Python script, after a change | Set | Not autocommit | The stream is gone. A request without a baton that shows the flag runs on an aborted stream: a batch without `BEGIN` and `close`, or a lone `COMMIT` or `ROLLBACK` |
| A Python script that ends with `foreign_keys = OFF` | Set | `close` fails | The pragma applies to the next call or transaction |

The header `x-libsql-client-version` identifies the clients. If a proxy removes it, only the first four rows apply.

## Options that lost

| Option | Why |
|---|---|
| Always keep the transaction open, as SQLite does | It committed [a dry run](../bugs/sqlite/skipped-rollback-makes-commit-silent.md), and [a failed `with` block](../bugs/sqlite/failed-commit-is-committed-later.md) |
| Keep Python in an aborted transaction after a failed or skipped `COMMIT` (e71b415, undone) | It [discarded later scripts](../bugs/sqlite/failed-commit-discards-later-scripts.md) |
| Clear the flag after a script's own transaction fails, and refuse the requests that show that flag (e71b415, undone) | The stream is gone, and with it the outcome, so [a retry applied twice](../bugs/sqlite/unknown-script-commit-reports-abort.md). A write with `RETURNING` ran in autocommit |
| Begin a new transaction at the first write after a failed commit | A retry and a continuation send the same write, and the continuation's `commit()` would return without its earlier rows |
| Carry state in `base_url`, which the client keeps across streams | It must be absolute. Behind a proxy the node knows neither scheme nor host, and a wrong guess sends the token in plaintext |

## What remains

In each row, two programs send identical requests and need different answers. The scripts are in `tests/known_issues`.

| Request | Program that is served | Program that is not | Script |
|---|---|---|---|
| A `COMMIT` that fails | Leaves its `with` block, and runs independent scripts. It needs autocommit | Continues, or repeats `commit()`. It needs an abort | `repeated_commit_reports_success.py`, `commit_after_aborted_commit_returns.py` |
| `BEGIN; ...; COMMIT` that fails | Sees the error of `Cursor.executescript()`, and starts other work. It needs the flag set, to send `BEGIN` | Used `Connection.executescript()`. It needs the flag clear, so that `commit()` can fail | `commit_after_failed_script_reports_success.py` |
| `DELETE ...; ROLLBACK` without a baton | Is in autocommit, where SQLite commits the `DELETE` | Assumes that a failed script left its transaction open | `rollback_script_commits_after_failed_script.py` |
| A write without `BEGIN`, after a cursor's `OR ROLLBACK` | Sends a script, which SQLite commits | Calls `execute()`, and needs a transaction. With `RETURNING`, that equals a write in autocommit | `returning_write_autocommits.py` |
| `PRAGMA foreign_keys = OFF` as a script | Cannot see the refusal, and needs the pragma | Sees it, and needs the constraints | `refused_pragma_disables_foreign_keys.py` |

An aborted transaction refuses every script, and `Connection.executescript()` hides that too (`script_in_aborted_transaction_stores_nothing.py`),
as it hides a refused `COMMIT` (`script_hides_refused_commit.py`). After a script with an open `SAVEPOINT`, the write of
an `execute()` still runs in autocommit, as at c30446d: refusing requests that have a baton also refused the script of the fourth row.
`open_savepoint_script_loses_writes.py` shows that.

## Two departures from the manual of 35b8736

**A `COMMIT` after its node's failure gets `outcome_unknown`.** This protects data. The request is identical to the repetition of one that committed, no
node knows which it is, and `TRANSACTION_ABORTED` made [a documented retry debit twice](../bugs/sqlite/commit-retry-reports-abort.md). The statement still fails, ends
the abort, and lets nothing run in autocommit.

**A used baton could send a `ROLLBACK` after its transaction had ended.** This protects no data, and is undone for every client that can open a new stream:
it gets `BATON_REUSED`. It stays for the Rust and Python clients, which cannot drop a baton and [would be unusable](../bugs/sqlite/lost-commit-response-leaves-python-stuck.md).
35b8736 accepted that request too. It never reaches an open transaction, and changes nothing.
