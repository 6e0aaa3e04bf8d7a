# A copy of an early schema format kept deleted keys

**Found by** a model tester of [the preceding fix](export-renumbers-legacy-rowids.md). 285 of 10,000 deleted `INTEGER PRIMARY KEY` values were in a detached branch and in the default export.

**Cause.** Such a file was copied page by page, and a table's interior pages keep deleted rowids as separators. A schema with an application's collation or function had always taken that path.

**Fix.** That path is deleted. In the private copy, every B-tree is declared as a table without indexes or collations, so `VACUUM INTO` appends its records without comparing or computing any.
The output then gets the real schema and its format number.

**Test.** `vacuumed_export::omit_deleted_rowids_with_any_schema`.
