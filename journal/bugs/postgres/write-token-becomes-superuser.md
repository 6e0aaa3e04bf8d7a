# A PostgreSQL write token changed system catalogs

Found by a model tester of PostgreSQL tenants.

## How it showed

`UPDATE pg_group` changed `pg_authid`, and `UPDATE pg_stat_database_conflicts` renamed `template1`. On version 15 the token then
became a superuser.

## Cause

`postgres` is a member of `pg_write_all_data`. PostgreSQL withholds that from catalogs, but not from system views, and an
automatically updatable view writes with the privileges of its owner, the bootstrap superuser.

## Fix

`check_catalog_access` in `session_hooks.c` is an `ExecutorCheckPerms_hook`. It sees each plan's range table after views and rules
are expanded, and refuses a catalog with a lock mode above `AccessShareLock` unless the current user is a superuser, as during a
trusted extension's script. That also covers a tenant's own view over a system view, and `FOR UPDATE`. The library belongs to the
node, so existing branches are protected too. The struct layouts in `server_api.h` were compared with the sources of 15.20, 16.16,
17.12 and 18.6.

## Options that lost

- Revoking `pg_write_all_data`. Imports need it, and every past position of every branch would still have it.

- Refusing writes to views in `pg_catalog`. `UPDATE pg_settings` is a documented way to change a setting.

## Test

`sandbox::limit_role_privileges` in `tests/system/postgres`.

## Cost and limits

A role that was already made a superuser stays one. docs/operations/upgrading.md has the query that finds it.
