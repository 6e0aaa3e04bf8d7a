# The check after an ICU upgrade ignored the owner's `search_path`

Found by a model tester of the fixes for both engines. A branch refused connections because a row that its table's owner had written passed
a `CHECK` only with that owner's function.

## Cause

The check searched the owner's schema last, so a function of the same name in `public` hid it.

## Fix

A constraint is reported only if it also has a violation with the schema of the owner in place of `"$user"`.

## Options that lost

Either order alone refuses the rows of the other writer.

## Test

`collations::accept_valid_constraints` in `tests/system/postgres`.

## Cost and limits

A row does not record its writer's `search_path`. A table whose rows need a third order is still refused: its function is not
immutable.
