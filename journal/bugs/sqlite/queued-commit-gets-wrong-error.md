# A queued commit got a conflict on full disks, and `unavailable` during a purge

**Found by** the simulator, in `faults` seed 200644 and `model` seed 200501. No commit was lost.

**Cause.** A full disk refuses a whole group of commits. The client reported `HeadMoved` for each, so that the first would be retried alone.
After a purge, the response to a commit had no tenant update, and the commits behind it were reported as if the log were down.

**Fix.** The client sends a refused group's commits again, one at a time. The successors of a commit whose tenant was purged get `TenantNotFound`.

**Test.** Both tests of `crates/testing/simulator/tests/faults/group_commits.rs` failed before the fix.
