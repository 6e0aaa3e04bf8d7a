# An export omitted changes to an extension's rows

**Found by** a model that fixed the same bug in copies. After an update of a built-in row of `spatial_ref_sys`, an export and its import had the original row.

**Cause.** `pg_dump` skips the rows that an extension's script inserts, by their keys, whether or not they have changed.

**Fix.** An export has every skipped row in comments. The import hashes the new extension's rows, and replaces them if they differ, directly after `CREATE EXTENSION`.
A copy uses the same path, so its own step is deleted.

| Option that lost | Reason |
|---|---|
| Export only the changed rows, or refuse if there are any | A read token cannot install the extension to learn the original rows, and `xmin` shows no deletion |
| Replace the rows at the end of the dump | Generated columns, indexes and materialized views have read the original ones by then |

**Test.** `copies::export_the_changed_rows_of_an_extension`.

**Cost.** An export of a database with PostGIS grows by about 7 MB. `psql` and `pg_restore` ignore the comments. An import is refused if its target already has the extension with other rows.
