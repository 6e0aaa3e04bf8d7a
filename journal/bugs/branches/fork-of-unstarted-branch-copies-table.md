# Each fork of an unstarted branch of 0.1.0 stored its parent's table

**Found by** a model tester. After an upgrade, each fork added 23.7 MB to `storage_bytes` with only `SELECT 1`. No release had this bug.

**Cause.** The [verification of indexes](../postgres/glibc-change-skips-unstarted-branch.md) first persisted the versions file, which ended the fork's deferral.
Its scan then set hint bits, and the fork committed those pages.

**Fix.** That commit leaves the fork deferring, and is skipped if it exceeds what the fork may persist when it stops.

**Options that lost.** Without the scan, `amcheck` misses changed character classes. Without the commit, the fork's second start, which never defers,
would verify again.

**Test.** `storage::write_little_in_a_fork_without_recorded_versions` in `tests/system/postgres`.

**Limits.** Each such fork still waits for its verification. As after the tenant's own scan, a fork commits the hint bits if it later writes much or has unlogged rows.
One that skipped the commit verifies again at its second start, and commits them with its recovered pages.
