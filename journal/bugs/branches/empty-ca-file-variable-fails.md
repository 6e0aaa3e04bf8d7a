# An empty `PAGEFORK_CA_FILE` made client commands exit with 2

**Found by** a model tester.

**Cause.** The argument parser treated the empty variable as `--ca-file` without a value.

**Fix.** An empty `PAGEFORK_CA_FILE` counts as unset. So does an empty `PAGEFORK_LOG`, which replaced the default filter.
An empty `PAGEFORK_URL` stays an error, because the default would send the token to another server. `PAGEFORK_TOKEN` and `PAGEFORK_SECRET_FILE` have no default.

**Test.** `commands::treat_empty_variables_as_unset` in `tests/system/api/operations`.
