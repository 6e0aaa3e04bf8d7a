# An index on an added column with a default misses every older row

**Found by** a model tester of the clients. SQLite 3.40.1 ran `ADD COLUMN discount TEXT DEFAULT 0.00` and indexed it, through the extension or in an
uploaded file. Hrana's indexed query found none of the three rows.

**Cause.** Older rows store no value, and the versions evaluate the default differently. The allowlist skipped the defaults of text columns and
misread hexadecimal ones, and an upload checked no index on plain columns.

**Fix.** The allowlist accepts only constant defaults that every version evaluates alike. An upload also checks every index that the allowlist
refuses.

**Still open.** The allowlist accepts a column as a truth value, as in `WHERE is_active`, although the tester saw the text `inf` be true in only one
version.

**Test.** `foreign_indexes::rebuild_an_uploaded_index_on_the_default_of_an_added_column` in the transfer tests failed without the fix.
`update_rows_with_computed_values` in `extension_indexes.py` covers the extension.
