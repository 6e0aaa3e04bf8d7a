# The tutorial's recipe did not restore a dropped table

Found by a model tester of users' workflows.

## Symptom

After 60 later commits or another schema change, it forked after the mistake. Copying the table back lost its `AUTOINCREMENT` counter,
and cut text at a NUL character.

## Cause

It took the newest schema change of the first 50 entries, and used `.dump`.

## Fix

It searches the history for the newest position that has the table, and copies text as hexadecimal, with the counter, indexes and
triggers. `branch history` says when `--limit` omits entries. PostgreSQL's page has its own commands for copying back.

## Rejected options

`.dump users sqlite_sequence` would also copy the counters of other tables.

## Tests

`restore_a_table_after_later_commits_and_schema_changes` and `copy_back_nul_characters_the_sequence_and_indexes` in the `operations`
tests.
