# An import checked every deferred key after each `INSERT`

**Found by** a model tester of imports. With 200 deferred keys and one constraint trigger, 2,000 rows took 17 to 22 s instead of 1 to 3 s.

**Cause.** The words "constraint trigger" anywhere enabled a check of all deferred constraints after each statement.

**Fix.** The check names only deferred triggers, and follows an `INSERT` or `COPY` only if the catalog has one.

**Test.** `imports::match_psql` in the PostgreSQL tests imports circular keys, which such a check refuses. No test asserts the speed.
