# The backup API stored a stale expression index

**Found by** a model tester of the lock and index fixes.
SQLite 3.40.1 restored a database with an index on `round(price, 2)` over a larger branch with an index of that name. 31 of 100
lookups through Hrana were wrong.

**Cause.** The commit accepted any version-dependent index with a known name. The backup truncated the old root page without reading it.

**Fix.** The root page number must match too. SQLite reads a page before it overwrites it, and the extension refuses that read.

**Test.** `refuse_a_backup_that_replaces_a_version_dependent_index` in the extension tests.
