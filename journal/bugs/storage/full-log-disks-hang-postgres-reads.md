# With nearly full log disks, a PostgreSQL login hung

**Found by** a model tester of a recorded load.

**Symptom.** With 40 MiB free on the log disks, a `read` token's login to a stopped instance waited until space returned. So did an `INSERT`.

**Cause.** The start of an instance commits `pg_control`, and the log refused every commit.

**Fix.** A commit of up to 256 KiB that may use the storage reserve is admitted while the partition's backlog is under 1 MiB. That bounds the snapshots, so the WAL keeps reusing
its segments, and branches can still be deleted. It includes SQLite's small deletions. PostgreSQL refuses other statements than `DROP` and `TRUNCATE` with 53100, as on full storage disks.

**Test.** `disks::admit_small_deletions_while_the_log_disks_are_full` in the simulator's fault tests. It failed before.

**Cost.** None with free space.

**Not covered.** A start that must commit more than 256 KiB at once still waits for space.
