# An export omitted the settings and grants of the database itself

**Found by** a model tester of the tools. After an export and an import, `ALTER DATABASE ... SET timezone` was gone.

**Cause.** `pg_dump` and `pg_restore` emit those statements only with `--create`.

**Fix.** The export reads them from the catalog, and appends statements that apply to the current database and create the roles that
they name. In an archive they follow the last block, where `pg_restore` does not read, and `import` finds them by a footer.

Taking them from every archive's own entries lost. Other servers' databases have settings that need a superuser, a read-only default
from their migration, or a revoked `CONNECT`, so imports that work today would fail or lock out clients.

**Cost.** They are read just before the dump's snapshot. The grantor of each grant becomes the database's owner.

**Test.** `commands::import_and_export_dumps` in the PostgreSQL tests.
