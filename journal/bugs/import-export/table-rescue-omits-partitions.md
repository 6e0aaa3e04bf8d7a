# The guide's rescue of a dropped table restored no row of a partitioned one

Found by a model tester of applications.

## Symptom

Both commands of the recipe succeeded, and the table had neither partitions nor rows.

## Cause

`pg_dump --table` omits partitions and inheritance children.

## Fix

The recipe uses `--table-and-children`, and ends with a diff that lists what is still missing.

## Tests

`copies::rescue_a_partitioned_table_as_the_guide_says` in the `postgres` tests.
