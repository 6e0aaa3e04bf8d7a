# Real numbers in an unindexed full-text column refused or slowed an import

**Found by** a model tester of [the check for stale tokens](import-accepts-stale-fts5-index.md). A freshly rebuilt table was refused, and a `PUT` of
400,000 rows took 36 s instead of 0.2 s.

**Cause.** The check ran `MATCH` for the numbers of unindexed columns too. Without a column filter, their old text could match another column.

**Fix.** It skips `UNINDEXED` and `notindexed` columns. Any other column of an index that agrees with its content matches its current text, so it is not refused.
Removing the check lost, because a wrong answer is worse than a refusal, and sampling FTS5's rows lost for the same reason.

**Cost.** An indexed real number whose two texts differ still takes up to two `MATCH` queries.

**Still open.** An application's own text of a real number is refused if it equals the 15 digits, because the index then has the same bytes as a stale one:
`import_refuses_formatted_full_text_index.py` in `tests/known_issues`.

**Test.** `full_text::ignore_real_numbers_in_unindexed_columns` in the transfer tests failed without the fix.
