# An import accepted a stale or corrupt FTS4 index of external content

**Found by** a model tester of the API. `MATCH` found a deleted row, or gave `SQLITE_CORRUPT`.

**Cause.** To accept an index that covers only some rows, the import ignored every mismatch of such a table.

**Fix.** That exception is removed, because a wrong answer is worse than a refusal. Comparing the index with a temporary one of the
indexed rows might accept a partial index, and was not tried.

**Open.** An intact partial FTS4 index needs `--skip-integrity-check` again. SQLite's `integrity_check` does not compare an FTS5 index with
external content, so a stale one is still accepted.

**Test.** `refuse_a_stale_or_corrupt_fts4_index_of_external_content` in the transfer tests.
