# An export changed text under a stored `client_encoding`

**Found by** a model tester of the operator's tools. With `ALTER DATABASE ... SET client_encoding = 'SJIS'`, an export and its import turned U+00A5 into a backslash. A detached copy was refused.

**Cause.** `pg_dump` writes in its session's encoding, and that conversion maps both characters to one byte.

**Fix.** An export passes the database's own encoding as `--encoding`, so nothing is converted.

**Test.** `copies::copy_text_that_the_client_encoding_changes`.

**Cost.** `PGCLIENTENCODING` no longer selects an export's encoding. Repeat an earlier export of such a database.
