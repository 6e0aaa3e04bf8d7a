# A PostgreSQL import failed at `COPY ... (ENCODING utf8)`

**Found by** a model tester, in a script with `client_encoding = 'LATIN1'`. It needs a statement whose own text is not valid UTF-8.

**Cause.** The import recognized the option only with a string literal, and otherwise added a second one, which the server refuses.

**Fix.** In a parenthesized option list, any value counts. A column with that name is followed by `,` or `)`.

**Test.** The first script of `match_psql_in_session_state` in the PostgreSQL tests failed without the fix.
