# Concurrent migrations failed on a new custom setting

Found by a model tester of applications. Of four transactions with `CREATE FUNCTION ... SET app.bypass = 'on'`, three failed with a duplicate key in `pg_parameter_acl`.

## Cause

Each ran the hidden `GRANT SET ON PARAMETER`, and nothing serialized the check and the insert.

## Fix

The grant takes a lock, and checks again. Defining the setting in the backend lost, because `ALTER ROLE ... RESET ALL` in another session would then keep it.

## Test

`roles::store_a_new_custom_setting_in_two_transactions` in `tests/system/postgres`.

## Cost and limits

A transaction that stores a setting for the first time delays others that do so until its end.
