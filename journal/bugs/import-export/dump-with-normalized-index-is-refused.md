# The check for renumbered rows refuses some valid dumps, and is slow

**Found by** a model tester of [that check](dump-with-partial-view-index-is-refused.md), which causes both.

**Symptom.** A dump without gaps in its rowids is refused if the index holds normalized text, and another row has all of those terms. A 106 MiB dump with a partial `trigram`
index took 37 s instead of 2.7 s (a development build against a release build), and 330 MiB more temporary space.

**Cause.** A plain dump does not say whether rows were renumbered, so the check rebuilds an index that differs from its content, and compares the terms.

**Not fixed.** A database whose rows were renumbered can have the identical dump. Undoing the check lost, because `MATCH` then returns other rows silently,
whereas the refusal names `--preserve-rowids`, which also skips the check.

**Test.** `tests/known_issues/dump_with_normalized_index_is_refused.py`.

**Later.** [import-checks-by-schema.md](../../decisions/import-checks-by-schema.md) decides what was open here, and that script was removed.
