# The tutorial's recipes reset to a wrong position, and failed on some tables

Found by a model tester of the fixes to the command line.

## Symptom

If no position had the table, `main` was reset to the oldest one. If the application had created the table again, it was reset to an
empty table. Copying back turned BLOBs into text, and failed on a `WITHOUT ROWID` table or a reference to a later row.

## Cause

The search kept its loop variable and accepted any table of that name, and the reset ran after a failed fork. The copy assumed a rowid
and text, and left foreign keys on.

## Fix

The search looks for a lost row, and the reset runs only after a successful fork. The copy derives its columns from the schema and
each literal from the value's type, and turns foreign keys off, as `.dump` does.

## Rejected options

Deferred foreign keys would refuse the whole table if one referenced row was deleted after the mistake.

## Tests

`restore_the_rows_of_a_table_that_was_created_again`, `skip_the_reset_without_a_new_fork_that_has_the_rows` and
`copy_back_blobs_and_forward_references_without_a_rowid` in the `operations` tests.
