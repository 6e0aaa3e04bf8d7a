# A grant beside `pg_stat_statements` prevented every copy, or was lost

Found by a model tester of applications, and by one of reports about other systems.

## Symptom

After `GRANT EXECUTE ON ALL FUNCTIONS`, `--detach` and the import of an export failed with an error about a superuser. If a `CREATE EXTENSION` followed, they succeeded without that grant.

## Cause

The import tried to grant as the function's owner, which is the superuser. The library repeated its own grant after each extension statement, and so recorded
the tenant's grants as initial privileges, which `pg_dump` omits.

## Fix

The session user stays the grantor for a superuser's objects. The library grants only while `postgres` lacks the grant option.
After `REASSIGN OWNED` on version 18, a dump also has a `REVOKE` and a `GRANT` that would not change that function's privileges. The import skips those.

## Tests

`copies::copy_a_grant_on_the_statistics_functions` in the `postgres` tests.

## Cost

A grant that an earlier release has recorded as an initial privilege is still missing from dumps, until the extension is created again.
