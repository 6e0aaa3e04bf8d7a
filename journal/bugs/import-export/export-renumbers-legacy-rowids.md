# An export renumbered rowids in an early schema format

**Found by** a model tester of the operator's tools. A table with a `DESC` index had other rowids after an export or `--detach`.

**Cause.** Formats 1 to 3 ignore `DESC`, and the output of `VACUUM INTO` has format 4, so SQLite inserted the rows without their rowids.

**Fix.** Such a file is copied page by page, with zeros for its free space.

**Test.** `vacuumed_export::keep_rowids_in_a_legacy_schema_format`.

**Cost.** Its export keeps its size.
