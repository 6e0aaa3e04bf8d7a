# A branch of 0.1.0 missed a change of glibc

**Found by** a model that [tested suspected bugs](suspected-client-bugs.md). A partial index found no row where a scan found one.

**Cause.** Version 0.1.0 recorded no version of glibc, and the first start assumed the present one.

**Attempt.** Each branch without a record rebuilt its indexes on text. With unchanged libraries, that
[locked branches out and disabled working indexes](bug-upgrade-rebuild-locks-out-branch.md), so it was undone.

**Open.** `tests/known_issues/glibc_change_skips_unstarted_branch.py` shows it. Partition bounds and constraints are not checked either.
