# An export omitted a table that was added to an extension

**Found by** a model tester of the operator's tools. After `ALTER EXTENSION ... ADD TABLE`, an export succeeded without that table.

**Cause.** `pg_dump` leaves an extension's members to `CREATE EXTENSION`.

**Fix.** An export or a copy fails, and names each relation or function of the tenant's roles in an extension whose script ran as the superuser.

**Test.** The last case of `copies::require_an_option_for_each_omission`.
