# A tenant that had used its share of a nearly full disk could not delete

**Found by** a model tester of the limit on a tenant's growth.

**Symptom.** SQLite deletions over 1 MiB, and all PostgreSQL deletions, got `storage_full` although the share for deletions was unused.

**Cause.** The log took only a SQLite commit record for a deletion. Staged chunks did not count, and PostgreSQL's deletions look like its inserts.

**Fix.** A chunk has its stage's right to the reserve. A rationed tenant's query nodes get the state of a tenant at its storage quota, so PostgreSQL refuses
statements that add data, and the log admits its commits within the share for deletions.

**Test.** `stage_a_deletion_of_a_rationed_tenant` and `admit_deletions_of_a_rationed_postgres_tenant` in `crates/testing/simulator/tests/faults/disks.rs`.

**Cost.** What PostgreSQL has buffered when its statements are refused comes out of the share for deletions.
