# A branch of 0.1.0 missed a change of glibc

**Found by** a model that [tested suspected bugs](suspected-client-bugs.md). A partial index found no row where a scan found one.

**Cause.** Version 0.1.0 recorded no version of glibc, and the first start assumed the present one.

**Attempt.** Each branch without a record rebuilt its indexes on text. With unchanged libraries, that
[locked branches out and disabled working indexes](upgrade-rebuild-locks-out-branch.md), so it was undone.

**Partial fix.** The first start verifies the B-trees on text with `amcheck`, and rebuilds only those that it reports as corrupt. A unique one whose rows
are duplicates is marked invalid. This cannot lock a branch out: it runs none of the tenant's code, it ignores other errors, and the versions are persisted
before it begins, so that even a crash of the server does not repeat it.

**Test.** `collations::verify_indexes_without_recorded_versions` in `tests/system/postgres`. The original case, with glibc 2.36 and 2.39, passes too.

**Cost.** That start reads for up to 30 s. So does [each fork of a position before it](../branches/fork-of-unstarted-branch-copies-table.md), which may persist the versions only at its second start.

**Open.** `tests/known_issues/glibc_change_skips_unstarted_branch.py` shows the first case.

| Not checked | Reason |
|---|---|
| An expression with the tenant's function, operator or type, or with a cast through text | Its keys can depend on a session's settings, so a difference is no evidence |
| Other access methods, container types, and entries that no longer satisfy a predicate | `amcheck` misses the first and the last. A container has no collation of its own |
| Partition bounds and constraints | The only response is a refusal, and no versions are known with which the tenant could correct the row |
| Indexes that remain after 30 s or a crash | Usually no library has changed, and connections are waiting |

`amcheck` uses a Bloom filter, so it can also miss a single absent entry.

## Stock PostgreSQL

The script's schema was created on stock 18.6 with `C.UTF-8` and glibc 2.36, together with a table that is partitioned by the same condition. After a restart
with glibc 2.39, the index found 0 rows and a scan 1. The partitioned table returned 0 rows with pruning and 1 without. The server logged no warning.

The case is therefore listed as an inherent limit. Rebuilding every such branch would now lock none out, but would still invalidate working indexes whose functions
need their session's settings, and each fork of an old position would copy its indexes on text. It was not built again.
