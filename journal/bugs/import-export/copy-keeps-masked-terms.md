# A detached branch and the default export keep the masked terms of an FTS5 table

**Found by** a model tester of the connectors. After an `UPDATE` that masked 500 names, the detached branch had all of them in `users_data`.

**Cause.** The copy relied on FTS5's `optimize` to drop the delete markers, each of which contains its term. It drops them only if its output is on
the structure's last level, and it skips a single segment. Also, an abbreviated or repeated `content` option was not recognized, so such an index was
not rebuilt.

**Fix.** The copy rewrites the structure record with an empty segment on one level and all others on the next. `optimize` then always merges
everything into a new last level. That needs neither content nor tokenizer, so one path serves every FTS5 table, which `rebuild` would not. The copy
then deletes the rows that belong to no segment, decodes every leaf of each FTS3, FTS4 and FTS5 index, and fails at a delete marker. Options are
parsed as their module parses them.

**Cost.** An index with one segment is rewritten too, and each index is read once more. This was not timed.

**Test.** Both tests of `deleted_terms.rs` in the transfer tests failed without the fix. One runs 64 random histories on eight kinds of table.
`refuse_a_leaf_with_a_delete_marker` shows for each format that the check can fail.
