# After the import of a dump, `MATCH` returned another row

**Found by** a model tester of the clients, with an FTS5 table whose external content had a text key and a deleted row.

**Cause.** `.dump` omits implicit rowids, and copies the index with the former ones. `integrity_check` does not compare an FTS5 index with external content.

**Fix.** If a dump copies virtual tables and preserves no rowids, each FTS5 table that is keyed by an implicit rowid must match the rows that it covers.
Otherwise the import is refused, and names `--preserve-rowids`. With a tokenizer of the application, it checks only that those rows exist.

| Option that lost | Reason |
|---|---|
| Check only that the rows exist | It misses a partial index |
| Rebuild the index | Rows that the application left out would become searchable |

**Cost.** One more check of such a table. One that lags its content, or is partial with `columnsize=0`, needs `--preserve-rowids` although no rowid may have changed.
[A later fix](dump-with-partial-view-index-is-refused.md) narrowed this rule.

**Test.** `full_text::refuse_only_a_dump_that_renumbers_indexed_rows` in the transfer tests failed without the fix.
