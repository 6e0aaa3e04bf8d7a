# A diff saw a rewritten table as empty

**Found by** a model tester of connectors.

**Symptom.** A migration committed during the diff, which reported every row as deleted.

**Cause.** A rewrite and `TRUNCATE` are not MVCC-safe, and names and definitions come from the newest catalog instead of the snapshot.

**Fix.** The diff repeats its transaction until two list the same schema. It then locks every table, and checks that its file, name and columns are those of the
snapshot.

**Test.** `diffs::read_one_state_beside_a_migration`.

**Cost.** The schema is listed at least twice, and all tables are locked from the start.
