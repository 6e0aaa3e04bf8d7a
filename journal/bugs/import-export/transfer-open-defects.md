# Defects of import and export that were examined and not fixed

**Deleted rows in full-text indexes and `sqlite_stat4`.** These are live rows of SQLite. FTS5's `secure-delete` option removed a
deleted term from an export, but SQLite 3.40.1 then refused the table with "invalid fts5 file format". Setting it for users would
break the extension and exports on Debian 12.

**B-tree pages of very large files.** From 2^25 pages on, the first four bytes of an interior index page can also be a valid link
of an overflow page, so its unused space is not erased. This was read from the code, and not run. Deciding from the page alone
could zero a live blob.

**Settings and grants of a PostgreSQL database.** An export and import, as a script or as an archive, lost `ALTER DATABASE ...
SET`, `ALTER ROLE ... IN DATABASE` and the database's grants. `pg_dump` and `pg_restore` write them only with `--create`. Applying
them would let an archive reconfigure the existing database that receives it, and would refuse archives whose settings need a
superuser.

**`standard_conforming_strings = off`.** The splitter ignores it, but no wrong import resulted. The server refuses a statement
that was cut inside a string, and two that were joined. `imports::leave_nothing_after_failure` has both cases.
