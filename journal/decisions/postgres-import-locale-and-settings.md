# A PostgreSQL import keeps the locale and the settings

A daily revenue view of a database in New York time got other rows, because the import filled it in UTC. A range query on an ICU database returned two of its four
rows, because the target had `C.UTF-8`. `pg_restore --create` keeps both, but it creates another database, which a branch's URL does not name.

## Settings

`pg_restore --create` with an empty list prints only the database's definition. The import stores its settings in the target, and applies them to its own session.
A plain export begins with the same session settings, so `psql` fills the views correctly too. An archive of `pg_dump` may hold one table, so it may not change the
settings of a target that has objects. Dropping a setting that needs a superuser would be silent again, so the user must name it in `--skip-setting`.

## Locale

Only `CREATE DATABASE` sets a locale, and it cannot run in the import's transaction. Only the last option was built.

| Option | Verdict |
|---|---|
| Warn, or ask for `--database` | Queries on the branch's URL would still be wrong, or find no tables |
| Update `pg_database` | It needs a superuser, and invalidates existing indexes |
| Load a new database, and rename it at the end | One session on the target fails the import after the whole load |
| Replace the empty target first, and replace it again after a failure | Chosen. It fails before the load. A killed import leaves an empty database with the dump's locale |

## Search path

The import's own queries ran a less privileged role's overloads as `postgres`. Those before the script now run with `search_path = pg_catalog`, and the others qualify
each function, operator and type. The test puts failing copies of the built-in functions and operators before `pg_catalog`, so it also covers queries that are added later.

## Review

Kills at four steps of the replacement lost nothing. Three left an empty `pagefork_*` database. These cases did lose something:

| Case | Fix |
|---|---|
| Another session committed a table during `CREATE DATABASE`. The table moved to `pagefork_old_*` | The rename blocks logins, so its transaction cannot query the database's catalog. It compares the write counts of `pg_stat_database` with those before the last check, and rolls back if they differ |
| Comments on the database and on `public` were dropped | The first is copied, and the second counts as an object |
| `IS_TEMPLATE`, the owner's revocations and the grantors changed | The same transaction compares both databases' properties, and refuses any difference |

A dump with `en_US.UTF-8` is refused on a machine without that locale, and the error now has the command that installs it. With the locale compiled by `localedef`,
the same import succeeded without a restart.
