# A PostgreSQL 15 script export onto a full disk succeeded

**Found by** a model tester of exports. With `--force`, a script with 4,930 of 5,000 rows replaced the complete one, and the exit status was 0.

**Cause.** pg_dump 15 ignores a failure of its last buffered write to standard output. `export - > FILE` always wrote that way, and an
export to a path did since [the export got a header](truncated-export-loses-settings.md).

**Fix.** pg_dump writes a script to a pipe, and `pagefork` copies it and checks each write. `--file=/dev/stdout` lost for scripts, because it
truncates the header. An archive still uses it, and pg_dump checks a file that it has opened.

**Test.** `commands::refuse_incomplete_exports` in the PostgreSQL tests exports to `/dev/full`.

**Cost.** One more copy of a script's bytes, which was not measured.
