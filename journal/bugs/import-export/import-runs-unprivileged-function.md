# A PostgreSQL import runs an unprivileged role's functions (open)

**Found by** a model tester of [the export's search path](export-runs-unprivileged-operator.md).

**Symptom.** A role with `CREATE` on `public` overloaded `format`, `concat` or `unnest`. An import ran that function as `postgres`, and committed its writes.
Such a role cannot log in, and gains nothing beyond its tenant's own privileges.

**Cause.** The import's own queries resolve functions and operators through the script's `search_path`.

**Not fixed,** and not attempted. The export's fix would change the meaning of the script, and one query must resolve the script's names. Each function and operator
of those queries needs its schema.

**Test.** `tests/known_issues/import_runs_unprivileged_function.py`.

**Later.** [postgres-import-locale-and-settings.md](../../decisions/postgres-import-locale-and-settings.md) decides what was open here.
