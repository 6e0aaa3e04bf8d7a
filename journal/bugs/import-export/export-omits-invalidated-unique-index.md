# An export silently omitted an invalidated unique index

**Found by** a model tester. A change of glibc made two rows duplicates, so the [first start](../postgres/glibc-change-skips-unstarted-branch.md) marked their index invalid.
`export` succeeded without the index or a message.

**Cause.** `pg_dump` skips invalid indexes.

**Fix.** `export` names each invalid unique or exclusion index on standard error, with the repair. It still succeeds.

**Options that lost.** A dump with the index could not be imported, because its rows violate it. A refusal would withhold the data that needs repair, and would
also follow a failed or running `CREATE INDEX CONCURRENTLY`, which can leave the same flags.

**Test.** `collations::verify_indexes_without_recorded_versions` in `tests/system/postgres`.
