# Two versions of SQLite maintained an index on the text of a computed real number

**Found by** a model tester. Lookups in an index on `CAST(iif(v > 0, v, 0) AS TEXT)` missed rows that the extension had written.

**Cause.** [The rule](extension-refuses-django-partial-index.md) knew the result types of only some functions.

**Fix.** It also follows the results of `if`, `iif`, `likelihood`, `likely`, `unlikely` and `mod`, and counts `julianday` and the math functions that
return fractions as real numbers. Counting every unknown function as real lost, because it refuses `lower(date(x))` and the application's functions.

**Cost.** Another version of SQLite can no longer use such indexes.

**Test.** `refuse_only_version_dependent_indexes` in the extension tests has these keys, and failed without the fix.

A quotient of a rounded number needed [a later fix](extension-index-formats-rounded-real.md).
