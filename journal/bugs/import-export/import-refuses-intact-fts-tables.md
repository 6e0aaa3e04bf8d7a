# An import called intact full-text tables corrupt

**Found by** a model tester of the connectors, with files of SQLite 3.40.1 and their dumps.

| Cause | Fix |
|---|---|
| The text of a `REAL` now has 17 digits instead of 15, so its tokens differ from those in the index | The import of a dump rebuilds an index that differs from its table's own content. The file is still refused, now with the advice to import its dump, as for a stale expression index |
| FTS4's check expects every row of external content in the index | Open: ignoring that result [accepted corrupt indexes](import-accepts-corrupt-fts4-index.md) |

Accepting the stale file lost: a `DELETE` on the branch would leave the old tokens. Rebuilding it silently lost too, because damaged
content gives the same message.

**Cost.** A dump's full-text indexes are checked twice.

**Tests.** `rebuild_stale_full_text_indexes_of_a_dump` and `import_full_text_indexes_that_cannot_be_verified` in the transfer tests.
