# An export silently omitted an invalidated unique index

**Found by** a model tester. A change of glibc made two rows duplicates, so the [first start](../postgres/glibc-change-skips-unstarted-branch.md) marked their index invalid.
`export` succeeded without the index or a message.

**Cause.** `pg_dump` skips invalid indexes.

**Fix.** `export` names each invalid unique or exclusion index on standard error, with the repair. It still succeeds.

**Options that lost.** A dump with the index could not be imported, because its rows violate it. A refusal would withhold the data that needs repair, and would
also follow a failed or running `CREATE INDEX CONCURRENTLY`, which can leave the same flags.

**Test.** `collations::verify_indexes_without_recorded_versions` in `tests/system/postgres`.

## The warning became a refusal

**Found by** a model that reviewed the recorded limits. The export still exited with 0 without an index that refused duplicates.

**Cause.** It only warned.

**Fix.** An export or a copy fails if such an index has `indisready`. `export --skip-invalid-indexes` still provides the rows for a repair.

**Test.** `copies::require_an_option_for_each_omission`.

**Cost.** Both fail during the last phases of a concurrent build of a unique index.
