# A PostgreSQL import failed at some forms of `COPY`

**Found by** a model tester, in a LATIN1 script. A `COPY` whose own text is not UTF-8 failed with `WHERE`, a final comment, or another spelling of `ENCODING`.

**Cause.** The import [adds that option](../postgres/copy-with-unquoted-encoding-fails.md) at the statement's end, and recognized neither a quoted name nor every string literal.

**Fix.** The option follows the list's opening parenthesis, or else the last token before `WHERE`. Quoted names, `E''` and dollar quotes count.

**Test.** The first script of `imports::match_psql_in_session_state` in `tests/system/postgres`.
