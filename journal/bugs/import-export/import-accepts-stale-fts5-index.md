# An import accepted an FTS5 index with an earlier SQLite's tokens

**Found by** a model tester. After the import of an index of external content, `MATCH` found deleted rows.

**Cause.** Earlier versions convert a `REAL` to 15 digits, and a deletion removes the tokens of the current text. `integrity_check` does not compare
an FTS5 index with external content, and a `PUT` checked no full-text index.

**Fix.** For each real number whose two texts differ, `MATCH` tells whether its row has the old text and not the new one. The command refuses such a
file or dump. A `PUT` rebuilds a table that stores its content, and otherwise names the table in an error.

| Option that lost | Reason |
|---|---|
| FTS5's `integrity-check` with `rank = 1` | It also refuses an index that is partial or lags its content, which answers as it did in the source |
| Rebuild an index of external content | Rows that the application left out would become searchable |
| Compare `fts5vocab` with that of a temporary table | It needs a parser of the module's arguments, and a sort of all tokens |

**Cost.** One scan of the content for each column. It was not measured.

`trigram` without `detail=full` accepts no phrase, so it gets a query for the set of trigrams. `refuse_only_stale_trigrams_of_an_index_without_positions` failed without it.

| Still open | Reason |
|---|---|
| A contentless table or a content view, if no table has the number under the document's rowid | The index equals one of that text, as `'3.3'` for `1.1 * 3`, so no check can tell them apart |
| A tokenizer of the application | Neither the command nor a node can compute its tokens |
| Without `detail=full`, repeating digits whose old text has every trigram of the new one | The remaining trigram could belong to another column |
| In a `PUT`, an FTS3 or FTS4 column whose first 1,000 such numbers are not stale | Each lookup reads a whole document list, so checking all rows takes quadratic time on a node |

The `expect_failure_*` tests of the file below show them.

**Tests.** `refuse_only_stale_real_tokens_of_external_content` and `rebuild_stale_real_tokens_of_an_upload_with_stored_content` in
`tests/system/sqlite/transfer/full_text.rs`. Both failed without the fix.

## Contentless indexes and content views

**Found by** a model tester of the known issues. Such an index returns no numbers, so the check had none to compare.

**Fix.** It is compared with each number of the row that has the document's rowid, in every ordinary table. Only a text of at least 15 characters counts, and only
if its digits begin one of the index's terms, which excludes `trigram`. The first version looked up every number, and counted a short text in a column of the same name. A model tester
measured imports that were 30 to 200 times slower, and got a refusal for `round(price, 2)`, whose index equals a stale one. Refusing every index with a term of 15 digits lost: it refuses card numbers, and misses `3.3`.

**Tests.** `refuse_only_stale_real_tokens_of_a_contentless_index` and `refuse_stale_tokens_behind_a_content_view`.

**Cost.** One scan of such an index's terms, and if one has seven digits, of every table. It was not measured.
