# A copy refused a comparison with a subquery

**Found by** a model tester of [the fix for row comparisons](copy-rebinds-row-comparison.md). A view with `abs(score) > (SELECT ...)` made `--detach` fail.

**Cause.** Any closing parenthesis before the operator counted as the end of a row, so the view was defined under a path with an overload.

**Fix.** A row has a comma at its own level, and follows no function's name.

**Test.** `copies::copy_a_scalar_comparison_with_a_subquery`.
