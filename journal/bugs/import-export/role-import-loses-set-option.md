# An import of roles took away a member's `SET ROLE`

Found by a model tester of the connectors.

## Symptom

A role had two grants of one membership, as after `CREATE ROLE` and `GRANT` by a role with `CREATEROLE`. After an import of `pg_dumpall --roles-only`, or a `--detach`, it lacked an option of one of them.

## Cause

Both give all grants one grantor, so the second statement updated the first grant.

## Fix

A membership gets each option that any of its grants has.
A model tester found that the first version cut a member's name at a doubled quote, and so granted to another role. The parts of such a name are now joined.

## Tests

`copies::combine_the_grants_of_one_membership` in the `postgres` tests.
