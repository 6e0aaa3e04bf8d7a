# The checks after an ICU upgrade missed a violation and refused valid branches

Found by a model tester of the fixes for both engines, after [an earlier fix](icu-change-still-locks-out-valid-branches.md).

| How it showed | Cause | Fix |
|---|---|---|
| A violated `CHECK` with a cast of an enum was skipped | The input and output functions of enums and arrays are stable | Only a cast of a type that contains a mutable base type skips a constraint |
| A list partition on text, subpartitioned by a domain over an enum, refused connections | Its deparsed bound does not parse | List and hash keys on built-in strings with a deterministic collation need no check |
| A valid row was reported as a violation | A function in the table owner's schema hid the one that the writer had called | That schema comes last in `search_path` |

## Options that lost

Omitting the owner's schema. A function that exists only there would not be found.

## Test

`collations::check_constraints_with_casts` and `collations::accept_valid_constraints` in `tests/system/postgres`.

## Cost and limits

A constraint with a cast between text and a date is still skipped. The writer's `search_path` is unknown, so a row that is valid only
with it is refused: [a later fix](icu-check-ignores-writer-search-path.md) accepts the owner's.
