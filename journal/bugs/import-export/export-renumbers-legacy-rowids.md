# An export renumbered rowids in an early schema format

**Found by** a model tester of the operator's tools. A table with a `DESC` index had other rowids after an export or `--detach`.

**Cause.** Formats 1 to 3 ignore `DESC`, and the output of `VACUUM INTO` has format 4, so SQLite inserted the rows without their rowids.

**Fix.** Such a file was copied page by page, which [leaked deleted keys](legacy-copy-keeps-masked-keys.md). Its trees are now copied record by record.

**Test.** `vacuumed_export::keep_rowids_in_a_legacy_schema_format`.
