# A temporary sequence takes the newest history entry

A model tester of plain use found that after an insert into a temporary table with a `serial` column, a PostgreSQL branch's newest `previous_lsn` undoes that
transaction, and not the permanent write before it. `record_object_change` counts every `nextval`. An insert that `ROLLBACK TO` undid has the same effect.

This is kept, and the manual now says so. The entry does undo the last transaction that wrote, and the earlier rows remain readable at a timestamp.
