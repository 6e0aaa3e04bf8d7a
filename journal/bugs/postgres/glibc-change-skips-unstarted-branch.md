# A branch of 0.1.0 missed a change of glibc

**Found by** a model that [tested suspected bugs](suspected-client-bugs.md). A partial index found no row where a scan found one.

**Cause.** Version 0.1.0 recorded no version of glibc, and the first start assumed the present one.

**Attempt.** Each branch without a record rebuilt its indexes on text. With unchanged libraries, that
[locked branches out and disabled working indexes](upgrade-rebuild-locks-out-branch.md), so it was undone.

**Partial fix.** The first start verifies the B-trees on text with `amcheck`, and rebuilds only those that it reports as corrupt. A unique one whose rows
are duplicates is marked invalid. This cannot lock a branch out: it runs none of the tenant's code that can depend on a setting, it ignores other errors, and the versions are persisted
before it begins, so that even a crash of the server does not repeat it.

**Test.** `collations::verify_indexes_without_recorded_versions` in `tests/system/postgres`. The original case, with glibc 2.36 and 2.39, passes too.

**Cost.** That start reads for up to 30 s. So does [each fork of a position before it](../branches/fork-of-unstarted-branch-copies-table.md), which may persist the versions only at its second start.

**Open.** `tests/known_issues/glibc_change_skips_unstarted_branch.py` shows the first case.

| Not checked | Reason |
|---|---|
| An expression that reaches a function whose body is text, a function that is not immutable, a domain, a table or a cast through text | Its keys can depend on a session's settings, so a difference is no evidence |
| Other access methods, container types, and entries that no longer satisfy a predicate | `amcheck` misses the first and the last. A container has no collation of its own |
| Partition bounds and constraints | The only response is a refusal, and no versions are known with which the tenant could correct the row |
| Indexes that remain after 30 s or a crash | Usually no library has changed, and connections are waiting |

`amcheck` uses a Bloom filter, so it can also miss a single absent entry.

## Functions with a parsed body

The verification first skipped every function of the tenant. It now follows the calls through parsed bodies, which resolve no name when they run, and includes extensions' C functions.
The test's `by_key` has such a body, and is now rebuilt. `by_call` and `by_body` depend on a setting, and stay. The known issue's script has moved to PL/pgSQL.

## The signedness of `char`

An earlier release recorded the same versions on ARM64 as on x86-64, so a start on x86-64 cannot tell that such a branch has moved. A fix needs a new value in the versions file of every x86-64 branch, and with it a rebuild
of their indexes at the upgrade, as in the attempt above. It was not built. `collations::expect_failure_unrecorded_char_signedness_hides_rows` shows the bug with an index that has ARM64's hash values.
