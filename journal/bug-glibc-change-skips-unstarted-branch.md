# A branch of 0.1.0 missed a change of glibc

**Found by** a model that [tested suspected bugs](suspected-client-bugs.md). A partial index found no row where a scan found one.

**Cause.** Version 0.1.0 recorded no version of glibc, and the first start assumed the present one.

**Fix.** A branch without a record rebuilds its indexes on text. The libraries may be unchanged, so a failure must not lock the tenant out:
an index that cannot be rebuilt because of its rows or functions is marked invalid, and no query uses it. The same applies to a start with
the former versions after a refused one.

**Test.** `storage::rebuild_indexes_for_other_collation_libraries` and `collations::start_without_recorded_versions` in `crates/cli/tests/postgres`.

**Cost.** Each branch of 0.1.0, and each fork of one of its old positions, rewrites those indexes at its first start.

**Open.** Its partition bounds and constraints are not checked. A violation need not come from glibc, and then no node would ever start the
branch. `tests/known_issues/glibc_change_skips_unstarted_partitions.py` shows it.
