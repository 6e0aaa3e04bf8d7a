# An ICU upgrade left rows in the wrong partition

Found by a model tester of PostgreSQL tenants and one of a production deployment.

## How it showed

After a change from ICU 75 to 78, lookups missed rows and duplicate primary keys were accepted: in hash and list partitions with a
case-insensitive collation, and in range partitions on a composite type.

## Cause

`list_constraint_checks.sql` rechecked only range partitions whose key had a collation. A nondeterministic collation also defines
hashes and equality, and a container type compares text without having a collation.

## Fix

Every strategy is checked. So is each partition key and immutable `CHECK` constraint on a composite, domain, range, array or
`jsonb` column. A violation refuses the start and names the partition.

## Test

`collations::check_every_kind_of_partition` in `tests/system/postgres`. It has no case for a `CHECK` constraint on a container
type.

## Cost and limits

More tables are scanned after a change of the libraries. A branch that has already started with the new ones is not checked again.
