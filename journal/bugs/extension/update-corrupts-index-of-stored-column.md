# An `UPDATE` of another column corrupts the index of a stored column

**Found by** a model tester of the clients. A row with the indexed column `total AS (round(price, 2)) STORED` was inserted by one version of SQLite,
and another version updated its `note`. The index then missed the row. An imported file needed no extension for that.

**Cause.** An `UPDATE` computes every stored column and default again, and maintains only the indexes of assigned columns. The allowlist took every
stored column for portable, the extension guarded only an index's root page, and `integrity_check` computes no stored column.

**Fix.** A stored column is classified by its expression. If an index has such a column or default that is not portable, another version cannot read
the table's root page either, which also protects installed extensions. An import or upload compares those stored values with their expressions, and
refuses a file in which one differs.

**Cost.** A program with another version of SQLite cannot write to such a table. [Its reads](extension-cannot-read-stored-column-table.md) were refused too at first.

**First attempt.** The comparison refused a valid `REAL` column that had rounded an integer above 2^53, as a model tester found.
`accept_a_stored_real_that_rounds_a_large_integer` covers that.

[An index that is created later](later-index-on-stored-column-misses-rows.md) needed its own check.

**Test.** `indexes::refuse_updates_of_indexed_computed_values_in_system_library` in the extension tests, and
`foreign_indexes::refuse_only_an_indexed_stored_column_that_differs_from_its_expression` in the transfer tests, failed without the fix.
