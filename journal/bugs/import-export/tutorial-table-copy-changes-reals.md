# The tutorial's copy of a table changed `REAL` values

**Found by** a model tester of the connectors. 0.5387304026201301 came back as 0.53873040262013, and an infinity failed the recipe.

**Cause.** `quote()` of the `sqlite3` shell 3.40.1 prints 15 digits for some values that need more.

**Fix.** The recipe prints a `REAL` with `%!.20e`, and an infinity as `9e999`. `.dump` lost, because it cuts text at a NUL.

**Test.** `copy_back_exact_reals` in the tests of operations.
