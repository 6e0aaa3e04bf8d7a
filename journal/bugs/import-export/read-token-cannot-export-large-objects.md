# A read token could not read large objects

**Found by** a model tester of the operator's tools. An export failed with "permission denied for large object".

**Cause.** `pg_read_all_data` does not cover them.

**Fix.** A read token's session has `lo_compat_privileges`, which skips their privilege checks. Its hooks already refuse every function
and command that writes one. A grant on each object lost, because it would appear in dumps.

**Test.** `commands::import_and_export_dumps` in the PostgreSQL tests, which also tries to write one.
