# An import called a changing file corrupt

**Found by** a model tester of imports, in 12 of 80 imports of a WAL database that its application opened for each transaction.

**Cause.** A file without `-wal` is read with `immutable=1`. Only the checksum pass compared the modification time, and it can end
before the integrity check.

**Fix.** The integrity check compares it too, and a change takes precedence over its result.

**Test.** `report_a_change_during_the_integrity_check` in `pagefork-sqlite-transfer`.
