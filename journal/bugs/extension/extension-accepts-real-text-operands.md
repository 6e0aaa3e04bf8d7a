# The extension accepted indexes on the text of a real operand

**Found by** a model tester of the index refusal. After SQLite 3.40.1 inserted 1,000 rows under an index on `'EUR ' || -price`,
lookups through Hrana missed 858.

**Cause.** The scan of the expression lost the operand at a unary sign, at `COLLATE` and at a `*` in a `printf` format.
It treated `%` and the `>` of `->>` as comparisons, and only columns as sources of real numbers.

**Fix.** The scan handles those tokens. A real literal and any cast to a real type are real operands too, so the text of a
constant such as `1.5` is now refused as well. Pairing any real column with any text operation would refuse Django's partial indexes again.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests.
