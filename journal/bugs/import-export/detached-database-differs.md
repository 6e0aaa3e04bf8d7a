# A detached PostgreSQL branch turned NULL into 'NULL', and had other objects

Found by a model tester of the connectors.

## Symptom

With `array_nulls = off`, a null element became text. A dropped `public` returned, and an extension got its default version. `IS_TEMPLATE` and the comments on roles
and databases were lost, and a database with `ALLOW_CONNECTIONS false` made the copy fail.

## Cause

The import applied that setting before it parsed the rows, and `pg_dump` has none of the other properties.

## Fix

An import of an export or an archive parses rows with `array_nulls = on`. The copy reads the other properties from its temporary fork, and applies them.

## Tests

`copies::copy_the_properties_that_a_dump_omits` in the `postgres` tests.

## Cost

A copy fails if its source has a version of an extension that can no longer be installed, such as an outdated PostGIS. An export and import still installs the current one.
