# A PostgreSQL import refused LATIN1 and thousands of tables

**Found by** a model tester of imports. A script in LATIN1 was "not UTF-8", and one with 3,000 tables got "out of shared memory".

| Cause | Fix | What lost |
|---|---|---|
| The driver sends only UTF-8 | The server converts any other statement from `client_encoding`, and the import runs the result with a local `client_encoding` of UTF-8. Rows of `COPY` are sent as they are | A conversion in the client, whose tables would differ from the server's |
| The transaction locks each new relation, and the lock table was full | Each server requests 32 MiB of spare shared memory, into which the table grows. 100,000 locks were seen to fit | A higher `max_locks_per_transaction`, whose entries each start would initialize |

**Cost.** Such a statement takes three more requests. A `COPY` that is itself not UTF-8 cannot have options in parentheses, which
`pg_dump` does not write.

**Test.** `imports::match_psql` in the PostgreSQL tests.
