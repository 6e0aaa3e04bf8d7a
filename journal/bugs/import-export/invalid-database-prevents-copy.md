# A fork during `DROP DATABASE` could not be copied

**Found by** a model tester of reports about other systems. It failed with `cannot connect to invalid database`.

**Cause.** The lists of databases included invalid ones.

**Fix.** A copy and an export skip them, as `pg_dumpall` does.

**Test.** `copies::skip_a_partly_dropped_database`.

**Cost.** None was measured.
