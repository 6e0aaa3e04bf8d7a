# An import accepted a stale or corrupt FTS4 index of external content

**Found by** a model tester of the API. `MATCH` found a deleted row, or gave `SQLITE_CORRUPT`.

**Cause.** To accept an index that covers only some rows, the import ignored every mismatch of such a table.

**Fix.** That exception is removed, because a wrong answer is worse than a refusal. Comparing the index with a temporary one of the
indexed rows might accept a partial index, and was not tried.

Later fixes accept [an intact partial index](partial-fts4-index-is-refused.md), and refuse [a stale FTS5 index](import-accepts-stale-fts5-index.md).

**Test.** `refuse_a_stale_or_corrupt_fts4_index_of_external_content` in the transfer tests.
