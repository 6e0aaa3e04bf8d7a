# A role's large object prevented exports and copies

**Found by** a model tester of applications. On version 15, `export`, `--detach` and `--template` failed with "permission denied for large object", also for the admin token.

**Cause.** `pg_read_all_data` omits large objects, and `postgres` is no member of a role that it creates. Only a read token's session skipped that check.

**Fix.** A write token may ask for such a read-only session, and the export's `pg_dump` does. That token could already read `pg_largeobject`. A role's login still cannot ask.

**Test.** `copies::copy_the_large_object_of_a_role`.
