# A node's own checkpoint made `CREATE DATABASE` fail

Found by a model tester of the PostgreSQL engine. During a checkpoint of over 5 s, the statement failed because `template1` was "being
accessed by other users".

## Cause

The session that ran `CHECKPOINT` stayed connected to `template1` until the checkpoint had ended.

## Fix

The statement times out after 1 s, which does not end the checkpoint. The node then waits until `pg_control` has a new redo position.

## Options that lost

A database for the node alone: existing tenants have none, and it would add to each tenant's storage.

## Test

`database_copies::disconnect_from_the_template_during_a_slow_checkpoint` in `tests/system/postgres`.

## Cost and limits

A checkpoint that takes over 30 s can be followed by a redundant one.
