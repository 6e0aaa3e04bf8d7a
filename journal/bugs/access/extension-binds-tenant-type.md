# An extension declared its C functions for a tenant's type

**Found by** a model tester of access control.

**Symptom.** After `CREATE DOMAIN own.geometry AS bigint`, `CREATE EXTENSION postgis_sfcgal SCHEMA own` declared 20 C functions for that domain. They took the role's
integer for a pointer. One call crashed the instance.

**Cause.** The script runs as a superuser, and its target schema precedes the required extension's in `search_path`. The library refused a tenant's functions and relations
only when the script ran or queried them, and not when a definition merely named one.

**Fix.** After each extension's scripts, the library follows `pg_depend` from the extension's members and their parts. The command fails with `42501` if one of them, or an object that it
refers to, has an owner who is no superuser. Schemas and extensions are exempt. The check reads the owner from each catalog, because `pg_shdepend` omits
`pg_database_owner`. It refuses an object that its snapshot cannot see, because under `REPEATABLE READ` the script sees a newer catalog than a query does.

**Rejected.** Requiring one schema for an extension and those that it needs would refuse ordinary installations, and a tenant could still add an overload there.

**Test.** `gain_no_privilege_from_a_script` in `tests/system/postgres/extensions.rs` failed without the fix.

**Cost.** One catalog query for each created or updated extension. An extension to which a tenant has added its own objects cannot be updated until they are removed.
Functions that a tenant has already obtained this way remain until it drops the extension.
