# A read token committed the transaction of an expired write token

**Found by** a model tester of SQLite. A WebSocket began a transaction, sent `hello` with a read token, and committed 12 s after the
write token had expired.

**Cause.** The transaction kept its first principal, whose token nothing watched any more.

**Fix.** A transaction takes the principal of its latest request, so the catalog judges its commit by the current token. It keeps the
lock only if a lookup shows that this token may write. Aborting at every `hello` would have broken token renewal.

**Test.** `tokens::refuse_a_commit_after_a_hello_with_a_read_token` in the Hrana tests.

**Cost.** One lookup when the token of a write transaction changes.
