# A pragma ends with the call that used it

**Found by** a model tester of the clients. Python's `libsql` ran `PRAGMA foreign_keys = OFF` and one statement in a script. The next call's
`DELETE` cascaded.

**Cause.** The client closes its stream after the script, and its next request carries nothing that identifies the connection.

**No fix exists on the server.** The second call of that connection and the first call of a new one are the same bytes. The first must not cascade, and
the second must. Only the reply to the earlier script could make them differ:

| Reply | Why it fails |
|---|---|
| Fail `close`, so that the client keeps its stream | The client raises an error for a script that has committed, and for every later `commit()` |
| Refuse the script before it runs | The manual prescribes exactly this script, and every `.dump` has that form |
| Refuse it only for a tenant that asks for that | The default stays as it is |
| A `base_url` that carries the pragmas | [Unsafe behind a proxy](../../decisions/hrana-closing-pipelines.md#options-that-lost) |

The TCP connection is no substitute, because a proxy shares it between clients. Two cases are covered: a `DROP TABLE` that would cascade fails, and
[a script that ends with the pragma](executescript-pragma-cascade.md) keeps it for one call.

**Test.** `tests/known_issues/foreign_keys_pragma_ends_with_stream.py`, an expected failure.
