# An export and its import silently changed generated columns and `xml` values

**Found by** a model tester of copies. After a generated column's function was replaced, the import had other values. An `xml` value in an array lost a newline.

**Cause.** A dump omits stored generated columns, and `xml_out` drops a leading newline. Only a detached copy compared its result with its source.

**Fix.** The copy's hashes now have one entry for each such column, seeded with the rest of its row. An export writes those of the affected tables into comments, and the import compares them before its commit.

**Rejected.** Comparing each column with its expression during the export would run the functions of any role with the exporter's privileges. It would also accept a function that reads a table which the import loads later.
Loading the stored values needs a superuser's change of the catalog.

**Test.** `copies::name_each_column_that_would_change` and `copies::accept_derived_columns_under_other_settings`.

**Cost.** One more scan of those tables in the export and in the import. The failure comes at the import, and the dump does not have the former values. An edited dump needs `--skip-row-check`.
