# Suspected wrong answers of the CI action, the console and collation changes

Model testers had recorded these suspicions without a result. Each was tried on a cluster of separate processes. Four repeated.

| Suspicion | Trial | Result | Test |
|---|---|---|---|
| Two Git names that are not UTF-8 share a branch | The action's script with `café` and `cafè` in Latin-1 | Repeats. `jq` replaces both bytes with U+FFFD, so both get one URL. In UTF-8 they get two. Whether GitHub passes such bytes was not tried | [Its fix](../branches/action-merges-non-utf8-names.md) |
| Domain constraints are not rechecked | `CHECK (VALUE = lower(VALUE))` and U+A7CB, from ICU 75 to 78 | Repeats. The branch starts, and returns the violating row. They are [skipped on purpose](../../decisions/postgres-collations.md#partition-bounds-and-constraints). Not tried with glibc | `icu_change_skips_domain_constraints.py` |
| A branch of 0.1.0 that has not started since the upgrade misses a change of glibc | A partial index on `[[:alpha:]]` and U+11F04, from glibc 2.36 to 2.39 | Repeats. The index finds no row, and a scan finds one. The branch has no `pagefork.collations`, so its first start records the new version without a rebuild. A branch that started before the change is correct | `glibc_change_skips_unstarted_branch.py` |
| The same for ICU | An index on `lower()` and U+A7CB, from ICU 75 to 78 | Does not repeat. The index is rebuilt, and finds the row | |
| A time in a daylight-saving overlap in the console | Under libfaketime, commits at 01:10 EDT and 01:10 EST on 2 November 2025, and a fork at 01:30:15 in Chromium | Repeats. The fork has only the first commit. The dialog neither reports the ambiguity nor accepts an offset. The API with `-05:00` gives the second | [Its fix](../console/console-guesses-local-time.md) |
| The console's URLs with more than three query nodes or TLS | Five query nodes with and without TLS, and one with TLS. **Copy URL** for six branches of each engine, through two nodes or host names | Does not repeat. All 72 URLs returned their own branch's row | |

The scripts are in `tests/known_issues`.
