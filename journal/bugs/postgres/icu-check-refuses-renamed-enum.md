# After an ICU upgrade, a renamed enum label locked a branch out

Found by a model tester of the fixes for both engines. A row violated `CHECK (kind::text = 'system' OR ...)` since the label had been
renamed, and the branch refused connections.

## Cause

Equality of text selected a constraint for the check, although with a deterministic collation it compares only bytes.

## Fix

`=` and `<>` on `text` select a constraint only with a nondeterministic collation.

## Options that lost

Skipping constraints with casts of enums, which [missed real violations](icu-check-has-wrong-results.md).

## Test

`collations::accept_valid_constraints` in `tests/system/postgres`.

## Cost and limits

A constraint with any other collatable operation, such as `lower`, is still checked. A row that violates it after a rename is
reported like any other.
