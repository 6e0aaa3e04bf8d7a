# The extension writes past a partial index

**Found by** a model tester of the clients. SQLite 3.40.1 found `log10(price) >= 3` false for 1000, and inserted or deleted that row without the index.
Queries through Hrana then missed the row, or returned the deleted one.

**Cause.** The only guard was the read of the index's root page, which SQLite skips if the condition is false.

**Fix.** If the condition is not portable, another version [cannot write to the table](extension-cannot-read-stored-column-table.md).

**Cost.** That includes updates of columns that the index does not use. An extension of an earlier release cannot read the table either. Indexes that are
already stale need `REINDEX`.

**Test.** `indexes::refuse_writes_outside_a_dependent_partial_index_in_system_library` in the extension tests failed without the fix.
