# A PostgreSQL import ignored grants without effect

**Found by** a model tester of the operator's tools. A `GRANT` on a catalog table and a `REVOKE` on a language did nothing, and
the import succeeded.

**Cause.** PostgreSQL reports them with the warnings 01007 and 01006, and the connection discarded notices.

**Fix.** Either warning fails the import, which also undoes `client_min_messages = error`. A function whose own `SET` clause has
that value can still hide one.

**Cost.** A dump with grants on built-in objects or those of extensions imports only without these statements.

**Test.** `imports::leave_nothing_after_failure` in the PostgreSQL tests.
