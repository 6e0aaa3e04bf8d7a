# The extension refused indexes that format no real number

**Found by** a model tester of the lock and index fixes.
Django's `WHERE ("price" > '0' AND "sku" LIKE 'A%')` made a table unwritable, as did
`CASE WHEN lower(status) = 'paid' THEN price END`.

**Cause.** The rule paired any real column of an expression with any text operation in it.

**Fix.** The real number must be the operand of the conversion: a real column, possibly within arithmetic, parentheses, a cast to a
real type, a result of `CASE`, or `abs`, `coalesce`, `ifnull`, `max`, `min` or `nullif`.

The text of a real number that another function returns, such as `iif` or `sqrt`, needed
[a later fix](extension-index-formats-computed-real.md). An exact rule needs the type of every expression, which SQLite knows only for each row.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests. `find_rows_by_a_stored_column_through_both_connectors`
checks the replacement that the refusal advises.
