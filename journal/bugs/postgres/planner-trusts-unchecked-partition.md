# The planner relied on a partition bound that was never checked

**Found by** a model tester of [the preceding fix](unchecked-partition-key-hides-rows.md). After a change of glibc, `ORDER BY ... LIMIT 1` returned the wrong row, and a copy of the database missed one.

**Cause.** That fix turned pruning off for the database. An ordered scan of partitions has no such setting, and `CREATE DATABASE` copies no settings.

**Fix.** The check is repeated with every schema on `search_path`, unless a function's name is ambiguous. If the bound is still unverified, each ancestor gets a policy that restricts nothing,
and the preloaded library refuses statements other than `INSERT` on a table with that policy. It is in the database's own catalog, so every copy has it.

**Tests.** `collations::find_rows_of_an_unverified_partition`, and `collations::serve_what_cannot_be_verified` for a table that stays usable.

**Cost.** Such a table is unavailable until its owner has checked it. Each statement on a partitioned table looks up one row of `pg_policy`, which was not timed.

**Limit.** With `constraint_exclusion = on`, which is not the default, a query that names such a partition itself still relies on its bound.
