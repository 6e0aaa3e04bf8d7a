# Keeping the sessions of the Rust and Python clients

**Problem.** These clients send `close` after each call that should leave no transaction, although their connection continues.
[The previous rule](hrana-closing-pipelines.md) guessed from a request's shape what the program would do next. Two programs could send the same bytes and need
different answers, so eight known losses remained. A review compared 1,000 random Python programs with the same client on a local file: 209 had other errors or rows.
On `sqld` 0.24.33, 143 had.

**Decision.** The client drops its baton, but keeps `base_url`. The node now answers such a `close` without closing, reports the true `get_autocommit`, and returns
`base_url = ORIGIN/db/TENANT/BRANCH/~baton/BATON`. `prepare_close`, `assumes_transaction`, `is_script`, `expects_autocommit` and the tracking of uncommitted changes are deleted.
`client_comparison.rs` compares each client with a local file, and replaces the tests of the guesses.

The sources were the `libsql` crate 0.10.1 and `turso-serverless` 0.1.0. They required these details:

| Detail | Reason |
|---|---|
| The baton is a path segment, not a query | One of the client's two code paths appends the endpoint to `base_url` without parsing it |
| `close` fails if the call failed in a transaction that is still open | The client then keeps its baton. Without one, Rust's `Transaction::commit` returns success and sends nothing. The client's flag is still right |
| A call that opens a transaction and leaves it open releases the write lock | Without a baton, the client sends no `close` when it is dropped. Other writers would get `SQLITE_BUSY` for 10 s |
| Rust keeps the refusal of a final pragma, which then does close the stream | `Connection::transaction` opens a new stream at the original URL. An accepted `foreign_keys = OFF` would not reach it, and its `DELETE` would cascade |
| A rollback inside a Python cursor aborts the transaction | The client does not update its flag after a cursor, and would omit the next `BEGIN` |
| U+0085, U+2028 and U+2029 are escaped in JSON | `turso-serverless` splits a cursor with `str.splitlines()` |

## The origin

`base_url` must be absolute, and a wrong `http` would send the token in plaintext.

| Option | Result |
|---|---|
| Always `--public-url` | In the documented deployment it names one node, so a client of the load balancer would fail with that node |
| The `Host` header if the node terminates TLS; otherwise `--public-url`, or a loopback `Host`; otherwise a refusal | Chosen |
| Close the stream if the origin is unknown | The losses return without a sign |
| Fail `close` if the origin is unknown, so that the client keeps its baton | Every call raises, and the flag becomes stale |

## What the comparison leaves out

JavaScript and Rust programs do not end a call with a pragma or a savepoint, which a branch refuses. After `OR ROLLBACK`, JavaScript's `rollback()` raises on a file and
succeeds on a branch. The comparison found one limit of the Rust client: after `OR ROLLBACK` and a further call, `Transaction::commit` sends nothing and returns,
where it fails on a file. The rows are the same. Aborting the stream would report it, but would make plain connections differ from a file.
The Go client was not run, because its module could not be installed.

## Review

All runs used a development build on a busy machine.

| Trial | Result |
|---|---|
| A session URL with another token, branch or tenant | `BATON_INVALID`. A new connection saw no pragma, temporary table or uncommitted row of an earlier one |
| Four Python clients behind a round-robin proxy, with 26 kills and pauses of query nodes | None of 420 acknowledged transactions was lost, none was partial, and no pragma changed. After a lost response, `rollback()` can keep failing with `BATON_REUSED`, and the program must reconnect |
| 2,500 sessions that set a pragma and end | The node had 34 MB of anonymous memory afterwards |
| Sessions that end in a script's open write transaction | Other writers do not wait. Each holds about 70 kB for 90 s. At 35 a second, the tenant's writes began to fail with `quota_exceeded` after about 3,000 |
