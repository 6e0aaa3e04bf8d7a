# A PostgreSQL export ran an unprivileged role's function

**Found by** a model tester of [the export's warning about invalid indexes](export-omits-invalidated-unique-index.md).

**Symptom.** A role with `CREATE` on `public` defined an operator. The export ran it as `postgres`, and it granted its owner access to a table.

**Cause.** The export's checks ran with the tenant's `search_path`.

**Fix.** The export's session sets `search_path` to `pg_catalog` first, as `pg_dump` does. Its messages therefore name relations with their schemas.

**Test.** `commands::refuse_incomplete_exports` in the PostgreSQL tests.
