# A valid dump was refused for omitting rowids

**Found by** a model tester of [the check for renumbered rows](dump-import-mismatches-fts5-rowids.md), with a partial index of a view, an index of
normalized text, and one that omits a column. No release had it.

**Cause.** Any difference between an index and its content counted as renumbering, and the check of a partial index ignored `content_rowid`.

**Fix.** A refusal needs evidence: an indexed rowid that the content lacks, or a document whose terms are not all in its own row, but all in another.
The rows' terms come from a rebuild that is rolled back.

**Cost.** That rebuild and two temporary copies of the terms, for an index that differs from content with implicit rowids. An index that lags
such content can still be refused.

**Still open.** A contentless index gives no evidence, and a partial one may give none if it has terms that no row has, or the application's tokenizer:
`dump_mismatches_contentless_index.py` in `tests/known_issues`.

**Test.** `full_text::import_a_partial_index_of_a_view_whose_rowids_are_unchanged` in the transfer tests failed without the fix.

**Later.** [import-checks-by-schema.md](../../decisions/import-checks-by-schema.md) decides what was open here, and that script was removed.
