# `SESSION_USER` was `postgres` in an import

**Found by** a model tester of the operator's tools. After `SET SESSION AUTHORIZATION alice`, a column default stored `postgres`.

**Cause.** Only a superuser can run that statement, so the import substitutes `SET ROLE`.

**Fix.** Under such a role, the import refuses a statement that names `SESSION_USER`. If the script or a definition in the
database mentions it, the import also refuses every statement that can evaluate an expression. Refusing the command itself lost,
because `pg_dump` writes it for grantors.

**Cost.** Some refused statements would not have reached the definition.

**Test.** `imports::leave_nothing_after_failure` in the PostgreSQL tests.
