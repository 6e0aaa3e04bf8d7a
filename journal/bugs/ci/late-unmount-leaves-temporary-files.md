# PostgreSQL benchmarks left their temporary directory

**Symptom.** On a busy machine, `run_demo` and `run_pgbench` once failed with "temporary files remain".

**Cause.** A separate process removes a killed query node's FUSE mount. If the removal of the directory reached the mount point first, it stopped there.

**Fix.** A temporary cluster waits for the unmount.

**Test.** `shutdown::remove_the_directory_after_a_late_unmount` in `tests/system/postgres`.
