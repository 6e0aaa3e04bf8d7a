# A renumbered partial index can pass the import's check

**Found by** a model tester of [that check](dump-with-partial-view-index-is-refused.md).

**Symptom.** `MATCH` returns another row if every shifted document lands on a row that has all of its terms.

**Cause.** Such an index looks like one that omits a part of each row's text.

**Not fixed.** The two databases have identical dumps. [A stricter check](dump-import-mismatches-fts5-rowids.md) refused both, and with them ordinary indexes that omit a column.

**Test.** `tests/known_issues/dump_with_superset_row_mismatches_rowids.py`.

**Later.** [import-checks-by-schema.md](../../decisions/import-checks-by-schema.md) decides what was open here, and that script was removed.
