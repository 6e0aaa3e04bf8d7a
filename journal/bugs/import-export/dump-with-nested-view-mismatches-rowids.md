# `MATCH` returned another row after a dump whose FTS5 content was a nested view

**Found by** a model tester of [the check for renumbered rows](dump-import-mismatches-fts5-rowids.md).

**Cause.** That check searched only the outer view's text for `rowid`.

**Fix.** SQLite's authorizer reports whether a query of the content reads an implicit rowid. Checking every view lost: it would refuse a lagging
index of an `INTEGER PRIMARY KEY`, whose dump `--preserve-rowids` does not change.

**Test.** `full_text::refuse_a_dump_that_renumbers_the_rows_of_a_nested_view` in the transfer tests failed without the fix.
