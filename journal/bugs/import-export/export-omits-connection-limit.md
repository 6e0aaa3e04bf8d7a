# An export omitted a database's owner and connection limit

**Found by** a model's review of [an earlier fix](export-omits-database-settings.md). An import of the export had the defaults of both.

**Cause.** The appended statements covered only settings and grants.

**Fix.** They now set both. The owner comes first, because a later change would take over the grants to `postgres`. As for other owners,
`postgres` becomes a member of that role.

**Test.** `commands::import_and_export_dumps` in `tests/system/postgres`.
