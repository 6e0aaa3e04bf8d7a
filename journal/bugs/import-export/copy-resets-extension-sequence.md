# A copy reset the sequences of an extension

**Found by** a model tester of copies, and listed without a reproduction. After 500 inserts into `us_lex` of `address_standardizer_data_us`, the first insert into a detached copy
failed with a duplicate key. Up to 32 inserts hide the bug, because a recovery skips that many values.

**Cause.** `pg_dump` has the value of an extension's sequence only if the extension marks it with `pg_extension_config_dump`. This one marks only its tables.

**Fix.** An export has each other sequence of an extension among its comments, as a table with one row. An import sets it after `CREATE EXTENSION`.

**Test.** `copies::copy_the_sequences_of_an_extension`.

**Cost.** One query for each export, and three round trips for each such sequence. `psql` and `pg_restore` ignore the comments, as they do an extension's changed rows.

**Still open.** A test of this fix found that every import into a database that already has this extension is refused. The import alters each sequence so that a rollback restores it, and only a superuser may alter these.
Skipping them would let a failed import change them. `import_refuses_target_with_extension_sequence.py` shows it.
