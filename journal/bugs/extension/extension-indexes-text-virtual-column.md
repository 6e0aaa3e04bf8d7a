# An index on a virtual `TEXT` column of a real number was not refused

**Found by** a model tester of the lock and index fixes.
With `price REAL, label TEXT AS (price)` and inserts through SQLite 3.40.1, lookups of `label` through Hrana missed 1,799 of 5,000 rows.

**Cause.** The rule ignored the generated column's affinity.

**Fix.** The text affinity of a virtual column counts as a conversion to text, also for `UNIQUE`.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests.
