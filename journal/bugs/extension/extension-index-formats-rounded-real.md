# Two versions of SQLite maintained an index on the text of `round(v) / 7`

**Found by** a model tester of [the rule for computed real numbers](extension-index-formats-computed-real.md). Lookups missed rows that the extension had written.

**Cause.** The rule counted the results of `round`, `floor`, `ceil`, `trunc` and `mod` as integers. They are real numbers, so their quotients have fractions.

**Fix.** Arithmetic that has such an operand and a division counts as real. Counting every such result as real lost, because it refuses `name || floor(price)`.

**Cost.** Another version of SQLite can no longer use such an index, even if the division is in another term, as in the text of `floor(a) + b / 2`.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests failed without the fix.
